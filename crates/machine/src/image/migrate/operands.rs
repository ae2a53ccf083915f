//! What a routine's ops and operands mean, in terms that do not depend on how its program is numbered.
//!
//! A *meaning* is a hash. That of an op has names and constants in place of their numbers, and no jump's target. That of an
//! operand comes from the op that made it and from that op's operands, so it stands for an expression of the source.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;

use crate::bytecode::{Code, Constant, Mark, Op};
use crate::heap::Object;
use crate::program::{Program, RoutineId};
use crate::value::{Unpacked, Value};

#[derive(Clone, Copy, PartialEq)]
pub struct Operand {
    pub meaning: u64,
    /// Its value, if that is always the same: a constant, or a function or class of a top level.
    pub fixed: Option<Value>,
}

pub fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// The meaning of each op.
pub fn meanings(program: &Program, routine: RoutineId) -> Vec<u64> {
    let code = &program.routine(routine).code;
    let mut constants: Vec<u64> = Vec::new();
    for constant in &code.constants {
        constants.push(match constant {
            Constant::Tuple(items) => {
                hash(Vec::from_iter(items.iter().map(|it| constants[*it as usize])))
            }
            other => hash(other),
        });
    }
    let local = |verb: &str, slot: u32| hash((verb, &code.locals[slot as usize]));
    let meaning = |op: &Op| {
        let kind = std::mem::discriminant(op);
        match *op {
            Op::LoadLocal(slot) | Op::LoadCell(slot) => local("load", slot),
            Op::StoreLocal(slot) | Op::StoreCell(slot) => local("store", slot),
            Op::ClearLocal(slot) | Op::ClearCell(slot) => local("clear", slot),
            Op::MakeCell(slot) => local("cell", slot),
            Op::LoadGlobal(slot) | Op::StoreGlobal(slot) | Op::DeleteGlobal(slot) => {
                hash((kind, &program.global_names[slot as usize]))
            }
            Op::GetAttr(at) | Op::LoadMethod(at) => hash(("attribute", constants[at as usize])),
            Op::Const(at) | Op::SetAttr(at) | Op::DeleteAttr(at) => {
                hash((kind, constants[at as usize]))
            }
            Op::MakeFunction(made) => hash(&program.routine(RoutineId(made)).code.qualified_name),
            _ if op.jump().is_some() => hash(kind),
            _ => hash(postcard::to_slice(op, &mut [0; 16]).ok()),
        }
    };
    code.ops.iter().map(meaning).collect()
}

/// The meaning of a whole routine. It leaves out the two ops that end a block, which the released compilers did not emit.
pub fn routine_meaning(program: &Program, routine: RoutineId) -> u64 {
    let code = &program.routine(routine).code;
    let ends_block =
        |pc: u32| code.has_mark(Mark::BlockEnd, pc) || code.has_mark(Mark::BlockEnd, pc + 1);
    let kept = (0..).zip(meanings(program, routine)).filter(|it| !ends_block(it.0));
    hash(Vec::from_iter(kept.map(|it| it.1)))
}

/// The ops that can run next.
pub fn successors(code: &Code, pc: usize) -> impl Iterator<Item = usize> {
    let op = code.ops[pc];
    let targets =
        [op.jump().map(|(target, _)| target), code.handler_at(pc as u32).map(|it| it.target)];
    op.falls_through()
        .then_some(pc + 1)
        .into_iter()
        .chain(targets.into_iter().flatten().map(|it| it as usize))
}

/// The operands before each op, or `None` if nothing leads to it.
pub fn operands(
    program: &Program,
    routine: RoutineId,
    meanings: &[u64],
) -> Vec<Option<Vec<Operand>>> {
    let code = &program.routine(routine).code;
    let mut flow = Flow { before: vec![None; code.ops.len()], waiting: BTreeSet::new() };
    flow.reach(0, Vec::new());
    // In this order, both branches of an expression are seen before the op at which they meet.
    while let Some(pc) = flow.waiting.pop_first() {
        let (op, before) = (code.ops[pc], flow.before[pc].clone().unwrap_or_default());
        let after = |pops: u64, pushes: u64| {
            let (kept, used) = before.split_at(before.len().saturating_sub(pops as usize));
            let used = Vec::from_iter(used.iter().map(|operand| operand.meaning));
            let fixed = fixed_value(program, routine, op);
            let made =
                (0..pushes).map(|nth| Operand { meaning: hash((meanings[pc], &used, nth)), fixed });
            Vec::from_iter(kept.iter().copied().chain(made))
        };
        if let Some(handler) = code.handler_at(pc as u32) {
            let kept = before.iter().take(handler.depth as usize).copied();
            let exception = Operand { meaning: hash("exception"), fixed: None };
            flow.reach(handler.target as usize, kept.chain([exception]).collect());
        }
        if let Some((target, effect)) = op.jump() {
            flow.reach(target as usize, after(effect.pops, effect.pushes));
        }
        let (mut next, top) = (before.clone(), before.len().saturating_sub(1));
        match op {
            _ if !op.falls_through() => continue,
            Op::Copy(depth) => next.push(before[top - depth as usize]),
            Op::Swap(depth) => next.swap(top, top - depth as usize),
            Op::ForIter(_) => next = after(0, 1),
            Op::ListAppend(_) | Op::SetAdd(_) => next = after(1, 0),
            Op::DictSet(_) => next = after(2, 0),
            Op::MatchException | Op::Send(_) | Op::Throw(_) => next = after(1, 1),
            _ => next = after(op.effect().pops, op.effect().pushes),
        }
        flow.reach(pc + 1, next);
    }
    flow.before
}

struct Flow {
    before: Vec<Option<Vec<Operand>>>,
    waiting: BTreeSet<usize>,
}

impl Flow {
    fn reach(&mut self, pc: usize, operands: Vec<Operand>) {
        match &mut self.before[pc] {
            unreached @ None => {
                *unreached = Some(operands);
                self.waiting.insert(pc);
            }
            Some(known) => {
                for (known, other) in known.iter_mut().zip(operands).filter(|(a, b)| *a != b) {
                    *known = Operand { meaning: hash((known.meaning, other.meaning)), fixed: None };
                }
            }
        }
    }
}

fn fixed_value(program: &Program, routine: RoutineId, op: Op) -> Option<Value> {
    let slot = match op {
        Op::Const(at) => return Some(program.routine(routine).constants[at as usize]),
        Op::LoadGlobal(slot) => slot,
        _ => return None,
    };
    let value = program.globals[slot as usize];
    let is_callable = match value.unpack() {
        Unpacked::Object(id) => {
            matches!(program.objects.get(id.index()), Some(Object::Function(_) | Object::Class(_)))
        }
        other => matches!(other, Unpacked::Native(_) | Unpacked::Type(_)),
    };
    let module = program.routine(routine).module;
    let functions = program.routines.iter().skip(program.module(module).top_level.0 as usize + 1);
    let mut functions = functions.take_while(|function| function.module == module);
    (is_callable && !functions.any(|it| it.code.ops.contains(&Op::StoreGlobal(slot))))
        .then_some(value)
}

/// For each op, whether it leads to this one, or else whether it follows from it.
pub fn reachable(code: &Code, start: usize, is_backwards: bool) -> Vec<bool> {
    let mut edges = vec![Vec::new(); code.ops.len()];
    for pc in 0..code.ops.len() {
        for next in successors(code, pc).filter(|next| *next < code.ops.len()) {
            let (from, to) = if is_backwards { (next, pc) } else { (pc, next) };
            edges[from].push(to);
        }
    }
    let (mut is_seen, mut waiting) = (vec![false; code.ops.len()], vec![start]);
    while let Some(pc) = waiting.pop() {
        is_seen[pc] = true;
        waiting.append(&mut edges[pc]);
    }
    is_seen
}

/// The global, builtin, attribute or method that the op looks up.
pub fn looked_up<'a>(program: &'a Program, code: &'a Code, op: Op) -> Option<&'a str> {
    match op {
        Op::LoadGlobal(slot) => Some(program.owner_of_global(slot).1),
        Op::Const(at) if let Constant::Builtin(name) = &code.constants[at as usize] => Some(name),
        Op::GetAttr(at) | Op::LoadMethod(at)
            if let Constant::Str(name) = &code.constants[at as usize] =>
        {
            Some(name)
        }
        _ => None,
    }
}
