//! The *register form* of a routine, which the inner loop runs. It is made when the routine first runs.
//!
//! The verifier knows how many operands there are before each op, so every operand has a fixed slot in
//! the frame, just as a local has. An [`Instruction`] names its slots. It stands for a *group* of ops: the
//! loads of its operands, the op that does the work, and perhaps a store or a jump. So `a = b + 1` is four
//! ops and one instruction. Between two groups the frame is exactly as the ops would leave it, and so nothing
//! of this is in a module or an image.

use super::integers::IntegerLoop;
use crate::bytecode::{BinaryOp, Comparison, Op};
use crate::program::Routine;
use crate::value::Value;

/// A slot of the frame. An op that needs a higher one is left to the outer loop.
pub(super) type Slot = u8;
/// The index of one of the routine's constants.
type Constant = u32;

pub struct Registers {
    pub(super) code: Box<[Instruction]>,
    /// One for each instruction.
    pub(super) positions: Box<[Position]>,
    /// For each op, the instruction that begins there. It is [`NO_ENTRY`] if the inner loop has nothing to do.
    pub(super) entries: Box<[u32]>,
    pub(super) loops: Box<[IntegerLoop]>,
}

#[derive(Clone, Copy)]
pub(super) struct Position {
    /// That of the group's first op, and how many slots are then in use.
    pub pc: u32,
    pub top: u32,
    /// The op that does the work, and the `pc` after it.
    pub op: Op,
    pub after: u32,
}

pub(super) const NO_ENTRY: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
pub(super) struct Jump {
    pub to: u32,
    /// How many ops it passes over. It is negative for a jump back.
    pub skipped: i32,
}

/// The constant of the last three is positive, and a shift is less than 64.
#[derive(Clone, Copy, Debug)]
pub(super) enum IntOp {
    Add,
    Subtract,
    Multiply,
    And,
    Modulo,
    FloorDivide,
    ShiftRight,
}

/// The slot for the result comes first.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(super) enum Instruction {
    Move(Slot, Slot),
    /// It then goes on at this instruction, which is that of the next op.
    MoveAndGo(Slot, Slot, u32),
    Load(Slot, Constant),
    Global(Slot, u32),
    Cell(Slot, Slot),
    Swap(Slot, Slot),

    Add(Slot, Slot, Slot),
    Subtract(Slot, Slot, Slot),
    Multiply(Slot, Slot, Slot),
    Xor(Slot, Slot, Slot),
    Binary(Slot, BinaryOp, Slot, Slot),
    WithInt(Slot, IntOp, Slot, i64),
    BinaryConstant(Slot, BinaryOp, Slot, Constant),

    Compare(Slot, Comparison, Slot, Slot),
    CompareConstant(Slot, Comparison, Slot, Constant),
    Jump(Jump),
    /// Each of these jumps if its test gives this truth.
    If(bool, Slot, Jump),
    IfNone(bool, Slot, Jump),
    IfCompare(bool, Comparison, Slot, Slot, Jump),
    IfCompareInt(bool, Comparison, Slot, i32, Jump),
    IfCompareConstant(bool, Comparison, Slot, Constant, Jump),
    /// Takes an item from an iterator, or jumps at its end.
    Next(Slot, Slot, Jump),
    /// A jump to a `Next`, and that instruction.
    Loop(Slot, Slot, Jump),
    /// Runs this one of the [`Registers::loops`] for as long as it can. It stands for no op.
    Spin(u32),

    Item(Slot, Slot, Slot),
    ItemConstant(Slot, Slot, Constant),
    /// The value, the container and the key.
    SetItem(Slot, Slot, Slot),
    SetItemConstant(Slot, Slot, Constant),
    Attribute(Slot, Slot, Constant),
    SetAttribute(Slot, Slot, Constant),
    /// Its two results are in consecutive slots.
    Method(Slot, Slot, Constant),
    /// The iterable, and how many items it must have.
    Unpack(Slot, u8),
    Clear(Slot),
    /// The common cases of an op, with its first operand and how many there are.
    Common(Slot, Slot, u8),
    UnpackPair(Slot, Slot, Slot),
    /// The list, and the item.
    Append(Slot, Slot),
    /// The callee and the last argument.
    Call(Slot, Slot, Slot),
    Not(Slot, Slot),
    IfSame(bool, Slot, Slot, Jump),
    /// The op is for the outer loop.
    Leave,
}

impl Instruction {
    fn jump_mut(&mut self) -> Option<&mut Jump> {
        use Instruction::*;
        match self {
            Jump(jump) | If(.., jump) | IfNone(.., jump) | IfSame(.., jump) | Next(.., jump) => {
                Some(jump)
            }
            IfCompare(.., jump) | IfCompareInt(.., jump) | IfCompareConstant(.., jump) => {
                Some(jump)
            }
            _ => None,
        }
    }
}

impl IntOp {
    #[inline(always)]
    pub(super) fn apply(self, number: i64, constant: i64) -> Option<i64> {
        match self {
            IntOp::Add => number.checked_add(constant),
            IntOp::Subtract => number.checked_sub(constant),
            IntOp::Multiply => number.checked_mul(constant),
            IntOp::And => Some(number & constant),
            IntOp::Modulo if number >= 0 => {
                Some((number as u64).checked_rem(constant as u64)? as i64)
            }
            IntOp::Modulo => number.checked_rem_euclid(constant),
            IntOp::FloorDivide => number.checked_div_euclid(constant),
            IntOp::ShiftRight => Some(number.wrapping_shr(constant as u32)),
        }
    }
}

#[derive(Clone, Copy)]
enum Operand {
    Slot(Slot),
    Constant(Constant, Value),
}

impl Registers {
    pub fn of(routine: &Routine) -> Registers {
        let ops = &routine.code.ops;
        let mut is_target = vec![false; ops.len()];
        for (to, _) in ops.iter().filter_map(|op| op.jump()) {
            is_target.get_mut(to as usize).into_iter().for_each(|it| *it = true);
        }
        let (mut code, mut positions, mut entries) = (vec![], vec![], vec![NO_ENTRY; ops.len()]);
        let mut pc = 0;
        while pc < ops.len() {
            let Some((op, top)) = routine.slots_before(pc as u32) else {
                pc += 1;
                continue;
            };
            entries[pc] = code.len() as u32;
            // No jump may land inside a group.
            let later = is_target[pc + 1..].iter().take(GROUP_OPS_MAX - 1);
            let ops = &ops[pc..=pc + later.take_while(|it| !**it).count()];
            let mut group = Group { routine, ops, pc, top };
            let instruction = group.read();
            if op != Op::Pop {
                code.push(instruction.unwrap_or(Instruction::Leave));
                let is_load = |op: &&Op| matches!(op, Op::LoadLocal(_) | Op::Const(_));
                let loads = ops.iter().take_while(is_load).count().min(ops.len() - 1);
                let after = (pc + loads + 1) as u32;
                positions.push(Position { pc: pc as u32, top: top as u32, op: ops[loads], after });
            }
            pc = if instruction.is_some() { group.pc } else { pc + 1 };
        }
        for jump in code.iter_mut().filter_map(Instruction::jump_mut) {
            jump.to = entries[jump.to as usize];
        }
        let mut loops = Vec::new();
        for at in 0..code.len() {
            use Instruction::*;
            let head = code[at].jump_mut().map_or(usize::MAX, |jump| jump.to as usize);
            if let Some(integers) = IntegerLoop::of(routine, &code, &positions, head..=at) {
                let spin = code.len() as u32;
                code[at].jump_mut().into_iter().for_each(|jump| jump.to = spin);
                code.push(Spin(loops.len() as u32));
                positions.push(positions[head]);
                loops.push(integers);
            } else if let (Jump(jump), Some(&Next(item, iterator, _))) = (code[at], code.get(head))
            {
                code[at] = Loop(item, iterator, jump);
            }
        }
        // A callee or a generator comes back into the middle of a group, to its store. That is done out of line.
        for pc in 0..ops.len() - 1 {
            if let Some((op @ Op::StoreLocal(local @ ..256), top @ ..256)) =
                routine.slots_before(pc as u32)
                && entries[pc] == NO_ENTRY
                && entries[pc + 1] != NO_ENTRY
            {
                entries[pc] = code.len() as u32;
                code.push(Instruction::MoveAndGo(
                    local as Slot,
                    (top - 1) as Slot,
                    entries[pc + 1],
                ));
                positions.push(Position {
                    pc: pc as u32,
                    top: top as u32,
                    op,
                    after: pc as u32 + 1,
                });
            }
        }
        let leaves =
            |entry: &&mut u32| matches!(code.get(**entry as usize), Some(Instruction::Leave));
        entries.iter_mut().filter(leaves).for_each(|entry| *entry = NO_ENTRY);
        Registers {
            code: code.into(),
            positions: positions.into(),
            entries: entries.into(),
            loops: loops.into(),
        }
    }
}

const GROUP_OPS_MAX: usize = 4;

/// The ops that have yet to be read, with the `pc` and the number of slots in use before them.
struct Group<'a> {
    routine: &'a Routine,
    ops: &'a [Op],
    pc: usize,
    top: usize,
}

impl Group<'_> {
    fn next(&mut self) -> Option<Op> {
        let op = *self.ops.split_off_first()?;
        self.pc += 1;
        self.top = self.top + op.effect().pushes as usize - op.effect().pops as usize;
        Some(op)
    }

    /// The slot of the operand at this depth.
    fn operand(&self, depth: usize) -> Option<Slot> {
        self.top.checked_sub(1 + depth)?.try_into().ok()
    }

    /// Where the value on top is to go, which is to a local if a store is next.
    fn result(&mut self) -> Option<Slot> {
        match self.ops {
            [Op::StoreLocal(local @ ..256), ..] => self.next().map(|_| *local as Slot),
            _ => self.operand(0),
        }
    }

    fn jump(&self, to: u32) -> Option<Jump> {
        Some(Jump { to, skipped: (i64::from(to) - self.pc as i64).try_into().ok()? })
    }

    /// A conditional jump, if one is next.
    fn branch(&mut self) -> Option<(bool, Jump)> {
        let &[Op::JumpIfTrue(to) | Op::JumpIfFalse(to), ..] = self.ops else { return None };
        Some((matches!(self.next()?, Op::JumpIfTrue(_)), self.jump(to)?))
    }

    /// The operand that the next op loads.
    fn load(&mut self) -> Option<Operand> {
        match self.next()? {
            Op::LoadLocal(local) => local.try_into().ok().map(Operand::Slot),
            Op::Const(index) => {
                Some(Operand::Constant(index, self.routine.constants[index as usize]))
            }
            _ => None,
        }
    }

    fn read(&mut self) -> Option<Instruction> {
        use Op::*;
        let takes_two = |op| matches!(op, Binary(_) | InPlace(_) | Compare(_) | GetItem | SetItem);
        let takes_one = |op| {
            matches!(op, GetAttr(_) | SetAttr(_) | LoadMethod(_) | JumpIfTrue(_) | JumpIfFalse(_))
        };
        // An op that has an instruction only if its second operand is a constant.
        let takes_constant = |ops: &[Op]| match *ops {
            [Const(index), Is(_), JumpIfTrue(_) | JumpIfFalse(_), ..] => {
                self.routine.constants[index as usize].is_none()
            }
            _ => false,
        };
        let loads_second = |ops: &[Op]| {
            matches!(*ops, [LoadLocal(_) | Const(_), op, ..] if takes_two(op))
                || takes_constant(ops)
        };
        match *self.ops {
            [LoadLocal(first), ref rest @ ..] if loads_second(rest) => {
                let (_, second) = (self.next()?, self.load()?);
                self.with_two(first.try_into().ok()?, second)
            }
            _ if loads_second(self.ops) => {
                let (first, second) = (self.operand(0)?, self.load()?);
                self.with_two(first, second)
            }
            [op, ..] if takes_two(op) => {
                self.with_two(self.operand(1)?, Operand::Slot(self.operand(0)?))
            }
            [LoadLocal(local), op, ..] if takes_one(op) => {
                self.next()?;
                self.with_one(local.try_into().ok()?)
            }
            [op, ..] if takes_one(op) => self.with_one(self.operand(0)?),
            [LoadLocal(_) | Const(_), ..] => Some(match self.load()? {
                Operand::Slot(local) => Instruction::Move(self.result()?, local),
                Operand::Constant(index, _) => Instruction::Load(self.result()?, index),
            }),
            _ => self.other(),
        }
    }

    fn with_two(&mut self, first: Slot, second: Operand) -> Option<Instruction> {
        use Instruction::*;
        use Operand::{Constant, Slot};
        Some(match (self.next()?, second) {
            (Op::Binary(op) | Op::InPlace(op), _) => binary(self.result()?, op, first, second),
            (Op::Compare(op), _) => match (self.branch(), second) {
                (Some((when, jump)), Slot(second)) => IfCompare(when, op, first, second, jump),
                (Some((when, jump)), Constant(index, value)) => {
                    match value.as_int().and_then(|it| it.try_into().ok()) {
                        Some(number) => IfCompareInt(when, op, first, number, jump),
                        None => IfCompareConstant(when, op, first, index, jump),
                    }
                }
                (None, Slot(second)) => Compare(self.result()?, op, first, second),
                (None, Constant(index, _)) => CompareConstant(self.result()?, op, first, index),
            },
            (Op::Is(negated), _) => {
                self.branch().map(|(when, jump)| IfNone(when != negated, first, jump))?
            }
            (Op::GetItem, Slot(key)) => Item(self.result()?, first, key),
            (Op::GetItem, Constant(key, _)) => ItemConstant(self.result()?, first, key),
            (Op::SetItem, Slot(key)) => SetItem(self.top.try_into().ok()?, first, key),
            (Op::SetItem, Constant(key, _)) => {
                SetItemConstant(self.top.try_into().ok()?, first, key)
            }
            _ => return None,
        })
    }

    fn with_one(&mut self, operand: Slot) -> Option<Instruction> {
        use Instruction::*;
        if let Some((when, jump)) = self.branch() {
            return Some(If(when, operand, jump));
        }
        Some(match self.next()? {
            Op::GetAttr(name) => Attribute(self.result()?, operand, name),
            Op::SetAttr(name) => SetAttribute(self.top.try_into().ok()?, operand, name),
            Op::LoadMethod(name) => Method(self.operand(0)? - 1, operand, name),
            _ => return None,
        })
    }

    fn other(&mut self) -> Option<Instruction> {
        use Instruction::*;
        let top = self.operand(0);
        Some(match (self.next()?, self.ops) {
            (Op::StoreLocal(local), _) => Move(local.try_into().ok()?, top?),
            (Op::LoadGlobal(global), _) => Global(self.result()?, global),
            (Op::LoadCell(local), _) => Cell(self.result()?, local.try_into().ok()?),
            (Op::Copy(depth), _) => {
                let copied = self.operand(depth as usize + 1)?;
                Move(self.result()?, copied)
            }
            (Op::Swap(depth), _) => Swap(top?, self.operand(depth as usize)?),
            (Op::ListAppend(depth), _) => Append(self.operand(depth as usize)?, top?),
            (Op::Call(_) | Op::CallMethod(_), _) => {
                let callee = self.operand(0)?;
                Call(self.result()?, callee, top?)
            }
            (Op::Not, _) => Not(self.result()?, top?),
            (Op::Is(negated), _) => {
                let (when, jump) = self.branch()?;
                IfSame(when != negated, top? - 1, top?, jump)
            }
            (Op::Jump(to), _) => Jump(self.jump(to)?),
            (Op::ForIter(end), _) => {
                let end = self.jump(end)?;
                Next(self.result()?, top?, end)
            }
            (Op::ClearLocal(local), _) => Clear(local.try_into().ok()?),
            (Op::Unpack(2), [Op::StoreLocal(..256), ..]) => {
                UnpackPair(self.result()?, self.result()?, top?)
            }
            (Op::Unpack(count), _) => {
                self.operand(0).and(Some(Unpack(top?, count.try_into().ok()?)))?
            }
            (op, _) if crate::interpreter::common::has_cases(op) => {
                let (count, first) = (op.effect().pops, self.top - op.effect().pushes as usize);
                let has_result = !matches!(op, Op::DeleteItem | Op::SetAdd(_) | Op::DictSet(_));
                let to = if has_result { self.result()? } else { 0 };
                Slot::try_from(first + count as usize).ok()?;
                Common(to, first as Slot, count as u8)
            }
            _ => return None,
        })
    }
}

fn binary(to: Slot, op: BinaryOp, first: Slot, second: Operand) -> Instruction {
    use Instruction::*;
    let with_int = |op, number| WithInt(to, op, first, number);
    match second {
        Operand::Slot(second) => match op {
            BinaryOp::Add => Add(to, first, second),
            BinaryOp::Subtract => Subtract(to, first, second),
            BinaryOp::Multiply => Multiply(to, first, second),
            BinaryOp::Xor => Xor(to, first, second),
            _ => Binary(to, op, first, second),
        },
        Operand::Constant(index, value) => match (op, value.as_int()) {
            (BinaryOp::Add, Some(number)) => with_int(IntOp::Add, number),
            (BinaryOp::Subtract, Some(number)) => with_int(IntOp::Subtract, number),
            (BinaryOp::Multiply, Some(number)) => with_int(IntOp::Multiply, number),
            (BinaryOp::And, Some(number)) => with_int(IntOp::And, number),
            (BinaryOp::Modulo, Some(number @ 1..)) => with_int(IntOp::Modulo, number),
            (BinaryOp::FloorDivide, Some(number @ 1..)) => with_int(IntOp::FloorDivide, number),
            (BinaryOp::ShiftRight, Some(bits @ 1..64)) => with_int(IntOp::ShiftRight, bits),
            _ => BinaryConstant(to, op, first, index),
        },
    }
}
