//! Values that a function's code shows to be new, or to be kept nowhere.

use super::operands::looked_up;
use super::position::Outline;
use crate::bytecode::Op;
use crate::heap::Object;
use crate::program::{ModuleId, Program};

/// Whether the variable only ever holds objects that the function has made, and so none of a top level.
pub fn holds_new_objects(program: &Program, outline: &Outline, slot: u32) -> bool {
    let code = outline.code;
    let makes_new = |pc: usize| match code.ops[pc] {
        Op::BuildDict(_) | Op::BuildList(_) | Op::BuildSet(_) => true,
        Op::Call(_) | Op::CallKeywords(_) => {
            let start = outline.start_of_operand(pc, 0);
            let called = outline.split(pc).1[0];
            let class =
                called.fixed.and_then(|it| it.as_object()).map(|it| &program.objects[it.index()]);
            let has_own_new = || {
                program
                    .routines
                    .iter()
                    .any(|it| it.code.name == "__new__" && program.module(it.module).is_own)
            };
            match class {
                Some(Object::Class(it)) => it.metaclass().is_none() && !has_own_new(),
                _ => {
                    start + 1 == pc
                        && matches!(
                            looked_up(program, code, code.ops[start]),
                            Some("dict" | "set" | "list")
                        )
                }
            }
        }
        _ => false,
    };
    let stores =
        Vec::from_iter((1..code.ops.len()).filter(|pc| code.ops[*pc] == Op::StoreLocal(slot)));
    slot >= code.parameters.positional + code.parameters.keyword_only
        && stores.iter().all(|pc| {
            outline.operands[*pc].is_none() || makes_new(pc - 1) && !outline.is_jumped_to(*pc)
        })
}

/// Whether the value that this op makes is only looked into, or written to, by the op that takes it.
pub fn is_used_in_place(program: &Program, outline: &Outline, made: usize) -> bool {
    use Op::*;
    let Some(pc) = consumer(outline, made).filter(|_| !outline.is_jumped_to(made + 1)) else {
        return false;
    };
    let (code, nth) = (outline.code, outline.split(made).0.len() - outline.split(pc).0.len());
    match code.ops[pc..] {
        [SetItem | SetAttr(_), ..] => nth == 1,
        [GetItem | DeleteItem | GetAttr(_) | LoadMethod(_) | GetIter | Contains(_), ..] => true,
        [Format(_) | Compare(_) | Binary(_) | Not | JumpIfTrue(_) | JumpIfFalse(_), ..] => true,
        [Copy(1), Copy(1), GetItem, ..] | [Copy(0), GetAttr(_), ..] => true,
        [Call(_) | CallMethod(_) | CallKeywords(_), ..] if nth > 0 => {
            let called = outline.split(pc).1[0].fixed;
            called_name(program, outline, pc).is_some_and(|it| READERS.contains(&it))
                // The compiler calls this for a `**`.
                || called.is_some() && called == program.global(ModuleId::PRELUDE, "_merge_keywords")
        }
        _ => false,
    }
}

/// The last name of what the op calls, as `dumps` is of `json.dumps`.
pub fn called_name<'a>(program: &'a Program, outline: &Outline<'a>, pc: usize) -> Option<&'a str> {
    let first = if let Op::CallMethod(_) = outline.code.ops[pc] { 2 } else { 1 };
    let last = outline.start_of_operand(pc, first).checked_sub(1)?;
    looked_up(program, outline.code, outline.code.ops[last])
}

/// The op that takes the value which this one makes.
pub fn consumer(outline: &Outline, made: usize) -> Option<usize> {
    let (later, depth) = (made + 1..outline.code.ops.len(), outline.split(made).0.len());
    later.take(ARGUMENT_OPS_MAX).find(|pc| outline.split(*pc).0.len() <= depth)
}

/// These functions and methods of the library neither change an argument nor keep it.
#[rustfmt::skip]
const READERS: [&str; 27] = [
    "len", "dict", "list", "set", "tuple", "sorted", "sum", "min", "max", "str", "repr", "print",
    "getattr", "hasattr", "isinstance", "vars", "dumps", "format_map", "substitute", "eval",
    "int", "float", "round", "format", "join", "here", "now",
];

/// So that a long display costs no more for each item than a short one.
const ARGUMENT_OPS_MAX: usize = 64;
