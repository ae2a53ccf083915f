//! What the caller of an inner agent learns of it once it has hopped away.
//!
//! The caller must leave the `with` blocks and the imports that the traveller will finish elsewhere. These
//! functions list those for `lending.py`.

use crate::bytecode::{Constant, Op};
use crate::error::Result;
use crate::heap::{GeneratorState, Heap, Id, Object, Position};
use crate::library::Args;
use crate::machine::Machine;
use crate::program::{Program, RoutineId};
use crate::value::Value;

/// Some frames of a traveller, or one of its generators.
pub(super) struct Unfinished {
    generator: Value,
    positions: Vec<Position>,
    slots: Vec<Value>,
    empty_loops: Vec<Position>,
}

impl Machine {
    /// The frames inside the innermost boundary, and then each waiting generator among the objects that left with them.
    pub(super) fn unfinished(&self, moved: &[Id]) -> Vec<Unfinished> {
        let frames = &self.frames[self.innermost_boundary()..];
        let positions = frames.iter().map(|it| it.position()).collect();
        let slots = self.stack[frames[0].base as usize..].to_vec();
        let generators = moved.iter().filter_map(|id| match self.heap.get(*id) {
            Ok(Object::Generator(it)) if it.state == GeneratorState::Suspended => {
                Some(Unfinished {
                    generator: Value::object(*id),
                    positions: vec![Position { routine: it.routine, pc: it.pc }],
                    slots: it.slots.clone(),
                    empty_loops: Vec::new(),
                })
            }
            _ => None,
        });
        let empty_loops = frames.iter().flat_map(|it| self.empty_loops(it)).collect();
        [Unfinished { generator: Value::NONE, positions, slots, empty_loops }]
            .into_iter()
            .chain(generators)
            .collect()
    }

    /// Whether the program's frames inside the innermost boundary hold an `__exit__`.
    pub(super) fn is_in_with_block(&self) -> bool {
        let own = self.live_frames().filter(|(at, _)| self.is_visible(*at));
        own.flat_map(|(_, slots)| slots).any(|slot| {
            matches!(self.heap.peek(*slot), Some(Object::Method { function, .. })
                if matches!(self.heap.peek(*function), Some(Object::Function(it))
                    if self.program().routine(it.routine).code.name == "__exit__"))
        })
    }

    /// A list with a tuple for each: the generator, the positions, the bound methods in the slots, all the objects
    /// there, and the empty loops. Among the methods is the `__exit__` of each `with` block that is open.
    /// Only the programs of [`super::legacy`] read the last two.
    pub(super) fn list_unfinished(&mut self, unfinished: Vec<Unfinished>) -> Result<Value> {
        let mut listed = Vec::new();
        for Unfinished { generator, positions, mut slots, empty_loops } in unfinished {
            let number =
                |it: &Position| Value::int(i64::from(it.routine.0) << 32 | i64::from(it.pc));
            let positions = self.heap.new_list(positions.iter().map(number).collect())?;
            let empty_loops = self.heap.new_list(empty_loops.iter().map(number).collect())?;
            slots.retain(|it| it.as_object().is_some());
            let is_method = |it: &Value| matches!(self.heap.peek(*it), Some(Object::Method { .. }));
            let methods = self.heap.new_list(slots.iter().copied().filter(is_method).collect())?;
            let objects = self.heap.new_list(slots)?;
            listed.push(
                self.heap.new_tuple(&[generator, positions, methods, objects, empty_loops][..])?,
            );
        }
        self.heap.new_list(listed)
    }
}

/// `imports_ahead(positions)` lists the modules whose top levels are at those positions, the innermost first. Each is
/// in a pair with the globals that it is bound to set or fill from there on.
pub(super) fn imports_ahead(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [starts]) = (&mut machine.heap, args.exactly()?);
    let (program, mut pairs) = (heap.program().clone(), Vec::new());
    let frames = Vec::from_iter(heap.items(starts)?.iter().filter_map(|it| start_of(heap, *it)));
    for Position { routine, pc } in frames.into_iter().rev() {
        let (linked, running) = (program.module_of(routine), program.routine(routine));
        if linked.top_level != routine || linked.name.starts_with('<') {
            continue;
        }
        let (ops, mut at, mut names) = (&running.code.ops, pc as usize + 1, Vec::new());
        heap.charge(ops.len())?;
        while let Some(op) = ops.get(at) {
            if let Op::StoreGlobal(slot) | Op::LoadGlobal(slot) = op
                && changes_global(heap, routine, &ops[at..])
            {
                names.push(heap.new_str(&*program.global_names[*slot as usize])?);
            }
            at = next_certain(ops, at, None);
        }
        let names = heap.new_list(names)?;
        pairs.push(heap.new_tuple(&[Value::module(running.module), names][..])?);
    }
    heap.new_list(pairs)
}

/// Whether these ops begin by assigning to a global, or by changing a list, a dict or a set that one holds.
fn changes_global(heap: &Heap, routine: RoutineId, ops: &[Op]) -> bool {
    const CHANGES: [&str; 12] = [
        "add",
        "append",
        "clear",
        "discard",
        "extend",
        "insert",
        "pop",
        "remove",
        "reverse",
        "setdefault",
        "sort",
        "update",
    ];
    let &[Op::LoadGlobal(slot), ref rest @ ..] = ops else { return true };
    let is_changed = match *rest {
        [method @ Op::LoadMethod(_), ..] => {
            name_in(heap.program(), routine, method).is_some_and(|it| CHANGES.contains(&it))
        }
        [Op::Const(_) | Op::LoadGlobal(_), Op::SetItem | Op::DeleteItem, ..] => true,
        _ => false,
    };
    let value = heap.peek(heap.global(slot));
    is_changed && matches!(value, Some(Object::List(_) | Object::Dict(_) | Object::Set(_)))
}

/// The next op that is bound to run after this one, or else one beyond the end. `truth` is that of the top operand.
pub(super) fn next_certain(ops: &[Op], at: usize, truth: Option<bool>) -> usize {
    // A jump back to the start of a `for` loop leads to its end sooner or later.
    let target = |at: usize| match ops[at].jump() {
        Some((to, _)) if to as usize > at => to as usize,
        Some((to, _)) => match ops[to as usize] {
            Op::ForIter(end) if end as usize > at => end as usize,
            _ => ops.len(),
        },
        None if ops[at] == Op::Return => ops.len(),
        None => at + 1,
    };
    match (ops[at], truth) {
        (Op::Jump(_), _) | (Op::JumpIfTrue(_), Some(true)) | (Op::JumpIfFalse(_), Some(false)) => {
            target(at)
        }
        (Op::JumpIfTrue(_) | Op::JumpIfFalse(_), None) => {
            let (mut inside, mut end) = (at, target(at));
            while inside < end.min(ops.len()) {
                (inside, end) = (inside + 1, end.max(target(inside)));
            }
            end
        }
        (op, _) if op.falls_through() => at + 1,
        _ => ops.len(),
    }
}

/// The position that a number from [`Machine::list_unfinished`] stands for, or the start of a function.
pub(super) fn start_of(heap: &Heap, start: Value) -> Option<Position> {
    let position = match (start.as_int(), heap.peek(start)) {
        (Some(it), _) => Position { routine: RoutineId((it >> 32) as u32), pc: it as u32 },
        (_, Some(Object::Function(it))) => Position { routine: it.routine, pc: 0 },
        _ => return None,
    };
    ((position.routine.0 as usize) < heap.program().routines.len()).then_some(position)
}

pub(super) fn name_in(program: &Program, routine: RoutineId, op: Op) -> Option<&str> {
    let code = &program.routine(routine).code;
    match op {
        Op::LoadGlobal(slot) => Some(&program.global_names[slot as usize]),
        Op::LoadLocal(slot) | Op::LoadCell(slot) => Some(&code.locals[slot as usize]),
        Op::MakeFunction(inner) => Some(&program.routine(RoutineId(inner)).code.name),
        Op::Const(at) | Op::GetAttr(at) | Op::SetAttr(at) | Op::LoadMethod(at) => {
            match &code.constants[at as usize] {
                Constant::Str(name) => Some(name),
                // The builtin `set` is not the method of that name.
                Constant::Builtin(name) if name == "setattr" => Some(name),
                _ => None,
            }
        }
        _ => None,
    }
}
