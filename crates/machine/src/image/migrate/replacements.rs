//! The functions, classes and modules in whose place the new code has something else.

use foldhash::HashSet;

use super::anatomy::{is_programs, owner, values_in};
use super::names::own_functions;
use super::operands::looked_up;
use super::position::Outline;
use crate::bytecode::Op;
use crate::heap::{Heap, Id, Object, Position};
use crate::program::Program;
use crate::value::{Unpacked, Value};

/// The last step by which the old code comes to a value.
#[derive(Clone, Copy)]
pub enum Route {
    Global(u32),
    PartOf(Id),
    Op(Position),
}

pub struct Replacement {
    pub was: Value,
    pub route: Route,
    /// Otherwise only the module or the collection through which it is found has changed.
    pub is_direct: bool,
}

/// Whether it is a function, a class or a module of the program's.
pub fn is_code(program: &Program, value: Value) -> bool {
    match value.unpack() {
        Unpacked::Module(module) => is_programs(program, module),
        Unpacked::Object(id) => {
            matches!(program.objects.get(id.index()), Some(Object::Function(_) | Object::Class(_)))
                && is_programs(program, owner(program, id))
        }
        _ => false,
    }
}

/// What may have stood in for a handler that one of these dicts has gained, as `usual` does in `HANDLERS.get(kind, usual)`.
pub fn fallbacks(heap: &Heap, grown: &HashSet<Value>) -> Vec<Replacement> {
    if grown.is_empty() {
        return Vec::new();
    }
    let (program, names, mut found) = (heap.program(), names_of(heap, grown), Vec::new());
    for routine in own_functions(program) {
        let code = &program.routine(routine).code;
        let name = |op: &Op| looked_up(program, code, *op);
        let is_table = |op: &Op| name(op).is_some_and(|it| names.contains(it));
        let next =
            Vec::from_iter(code.ops.windows(2).filter(|it| is_table(&it[0])).map(|it| it[1]));
        let may_miss =
            next.iter().any(|op| matches!(op, Op::Contains(_)) || name(op) == Some("get"))
                || !next.is_empty() && code.ops.iter().any(|op| name(op) == Some("KeyError"));
        if !may_miss {
            continue;
        }
        let outline = Outline::of(program, routine);
        let calls = (0..code.ops.len()).filter(|pc| outline.is_call(*pc));
        let called = HashSet::from_iter(calls.map(|pc| outline.start_of_operand(pc, 0)));
        for pc in 0..code.ops.len() {
            let values = match code.ops[pc..] {
                [table, Op::Const(_), Op::GetItem, ..] if is_table(&table) => {
                    let tables = grown.iter().filter_map(|it| it.as_object());
                    tables.flat_map(|it| values_in(&program.objects[it.index()])).collect()
                }
                [Op::LoadGlobal(_), Op::GetAttr(_) | Op::LoadMethod(_), ..] => continue,
                [Op::LoadGlobal(slot), ..] if !called.contains(&pc) => {
                    vec![program.globals[slot as usize]]
                }
                _ => continue,
            };
            let route = Route::Op(Position { routine, pc: pc as u32 });
            let values = values.into_iter().filter(|it| is_code(program, *it));
            found.extend(values.map(|was| Replacement { was, route, is_direct: false }));
        }
    }
    found
}

/// The globals and attributes that have one of these values.
fn names_of(heap: &Heap, values: &HashSet<Value>) -> HashSet<String> {
    let program = heap.program();
    let globals = (0..).zip(&program.globals).filter(|it| values.contains(it.1));
    let tables = program.objects.iter().filter_map(|object| match object {
        Object::Class(class) => Some(&class.attributes),
        Object::Dict(table) => Some(table),
        _ => None,
    });
    let entries = tables.flat_map(|it| it.iter()).filter(|it| values.contains(&it.1));
    let attributes = entries.filter_map(|it| heap.str(&it.0).ok().map(str::to_owned));
    globals.map(|it| program.owner_of_global(it.0).1.to_owned()).chain(attributes).collect()
}
