//! Values that a function's code shows to be new, or to be kept nowhere.

use super::accesses::looked_up;
use super::position::Outline;
use crate::bytecode::{Constant, Op};
use crate::heap::Object;
use crate::program::Program;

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
    let is_jumped_to =
        |pc: usize| code.ops.iter().any(|it| it.jump().is_some_and(|it| it.0 as usize == pc));
    let stores =
        Vec::from_iter((1..code.ops.len()).filter(|pc| code.ops[*pc] == Op::StoreLocal(slot)));
    slot >= code.parameters.positional + code.parameters.keyword_only
        && stores
            .iter()
            .all(|pc| outline.operands[*pc].is_none() || makes_new(pc - 1) && !is_jumped_to(*pc))
}

/// Whether the value that this op makes is only an argument of a function that keeps no reference to it.
pub fn is_only_read(program: &Program, outline: &Outline, made: usize) -> bool {
    let (ops, depth) = (&outline.code.ops, outline.split(made).0.len());
    let Some(pc) =
        (made + 1..ops.len()).take(ARGUMENT_OPS_MAX).find(|pc| outline.split(*pc).0.len() <= depth)
    else {
        return false;
    };
    let (beneath, operands) = outline.split(pc);
    let (Op::Call(_), Some(nth)) = (ops[pc], depth.checked_sub(beneath.len() + 1)) else {
        return false;
    };
    match operands
        .first()
        .and_then(|it| it.fixed?.as_object())
        .map(|it| &program.objects[it.index()])
    {
        Some(Object::Function(called)) if program.module_of(called.routine).is_own => {
            let (code, slot) = (&program.routine(called.routine).code, nth as u32);
            let only_reads = |pc: usize| match code.ops[pc + 1..] {
                [Op::Const(_), Op::GetItem, ..] | [Op::Contains(_), ..] => true,
                [Op::LoadMethod(at), ..] => {
                    matches!(&code.constants[at as usize], Constant::Str(it) if it == "get")
                }
                _ => false,
            };
            slot < code.parameters.positional
                && !code.ops.contains(&Op::MakeCell(slot))
                && (0..code.ops.len())
                    .filter(|pc| code.ops[*pc] == Op::LoadLocal(slot))
                    .all(only_reads)
        }
        _ => {
            looked_up(program, outline.code, ops[outline.start_of_operand(pc, 0)]) == Some("print")
        }
    }
}

/// So that a long display costs no more for each item than a short one.
const ARGUMENT_OPS_MAX: usize = 64;
