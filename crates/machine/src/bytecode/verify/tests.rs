//! Each flaw is found, in code that is written by hand.

use super::*;
use crate::bytecode::Op::*;
use crate::bytecode::{Handler, Handling};

fn code(ops: &[Op]) -> Code {
    Code {
        locals: vec!["x".into()],
        constants: vec![Constant::None, Constant::Str("name".into())],
        lines: vec![1; ops.len()],
        ops: ops.to_vec(),
        ..Code::default()
    }
}

fn check(codes: Vec<Code>) -> Result<Depths, Flaw> {
    let unit = Unit { codes, ..Unit::default() };
    verify(&unit).map(|mut depths| depths.remove(0)).map_err(|error| error.flaw)
}

#[test]
fn depths_follow_jumps_and_skip_dead_code() {
    let ops = [Const(0), GetIter, ForIter(6), StoreLocal(0), Jump(2), Pop, Const(0), Return];
    let before = vec![Some(0), Some(1), Some(1), Some(2), Some(1), None, Some(0), Some(1)];
    assert_eq!(check(vec![code(&ops)]), Ok(Depths { before, max: 2 }));
}

#[test]
fn each_flaw_in_the_ops_is_named() {
    let cases: &[(&[Op], Flaw)] = &[
        (&[], Flaw::FallsOffEnd),
        (&[Const(0)], Flaw::FallsOffEnd),
        (&[Return], Flaw::Underflow),
        (&[Const(0), Copy(u32::MAX), Return], Flaw::Underflow),
        (&[Const(0), Jump(0)], Flaw::UnequalDepths(0, 1)),
        (&[Const(0), Unpack(u32::MAX), Return], Flaw::TooMany("operands")),
        (&[Const(2), Return], Flaw::Missing("constant")),
        (&[LoadCell(1), Return], Flaw::Missing("slot")),
        (&[LoadGlobal(0), Return], Flaw::Missing("global")),
        (&[Jump(1)], Flaw::Missing("target")),
        (&[Const(0), Const(0), MakeFunction(1), Return], Flaw::Missing("function")),
        (&[Const(0), GetAttr(0), Return], Flaw::NameIsNotString),
        (&[Const(0), Yield, Return], Flaw::MisplacedGenerator),
        (&[MakeGenerator, Return], Flaw::TopLevelIsFunction),
    ];
    for (ops, flaw) in cases {
        assert_eq!(check(vec![code(ops)]), Err(*flaw), "{ops:?}");
    }
}

#[test]
fn a_function_captures_only_slots_that_its_maker_has() {
    let maker = code(&[Const(0), Const(0), MakeFunction(1), Return]);
    let inner = |slot| Code { captures: vec![slot], ..code(&[LoadCell(0), Return]) };
    assert!(check(vec![maker.clone(), inner(0)]).is_ok());
    assert_eq!(check(vec![maker, inner(1)]), Err(Flaw::Missing("slot to capture")));
}

#[test]
fn a_tuple_cannot_hold_itself() {
    let cyclic = Code { constants: vec![Constant::Tuple(vec![0])], ..code(&[Const(0), Return]) };
    assert_eq!(check(vec![cyclic]), Err(Flaw::Missing("earlier constant")));
}

#[test]
fn handlers_rely_only_on_operands_that_survive_the_raise() {
    let body = code(&[Const(0), Const(0), Call(0), Return, Reraise]);
    let with_handler = |depth| {
        let handlers = vec![Handler { start: 2, end: 3, target: 4, depth }];
        check(vec![Code { handlers, ..body.clone() }])
    };
    assert_eq!(with_handler(1).map(|depths| depths.before[4]), Ok(Some(2)));
    assert_eq!(with_handler(2), Err(Flaw::HandlerTooDeep));

    let while_handling = |operand| {
        let handling = vec![Handling { start: 2, end: 3, operand }];
        check(vec![Code { handling, ..body.clone() }])
    };
    assert!(while_handling(0).is_ok());
    assert_eq!(while_handling(1), Err(Flaw::HandlerTooDeep));
}
