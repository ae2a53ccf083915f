//! Checks a [`Unit`] once, so that the linker and the interpreter may index without checking.
//!
//! Code arrives from other machines, so nothing about it is assumed. This file checks that every
//! index names something; `flow` checks that the operand stack has one depth at each op, however
//! the op is reached. Both take time close to linear in the size of the unit.
//!
//! The *types* of operands are left out. The interpreter has to look at them anyway, and fails the
//! agent that hands `ListAppend` something other than a list.

mod flow;
#[cfg(test)]
mod tests;

use super::{Code, Constant, Op, Unit};

/// Of the ops, constants or operands of one code, and of the codes or globals of one unit.
const ITEMS_MAX: usize = 1 << 22;
/// Every call fills its locals, and every raise searches the handlers, for a fixed price in fuel.
const TABLE_MAX: usize = 1 << 14;

/// The height of one code's operand stack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Depths {
    /// How many operands there are before each op, or `None` if nothing leads to it.
    pub before: Vec<Option<u32>>,
    pub max: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid bytecode{}{}: {flaw}", part(" in", .code), part(" at op", .op))]
pub struct VerifyError {
    /// The qualified name of the code, unless the flaw is in the unit as a whole.
    pub code: Option<String>,
    pub op: Option<usize>,
    pub flaw: Flaw,
}

fn part(label: &str, value: &Option<impl std::fmt::Display>) -> String {
    value.as_ref().map(|value| format!("{label} {value}")).unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("too many {0}")]
    TooMany(&'static str),
    #[error("no such {0}")]
    Missing(&'static str),
    #[error("the top level has captures, or is a generator")]
    TopLevelIsFunction,
    #[error("an attribute's name is not a string")]
    NameIsNotString,
    #[error("a generator's op is out of place")]
    MisplacedGenerator,
    #[error("an op takes more operands than there are")]
    Underflow,
    #[error("one path arrives with {0} operands and another with {1}")]
    UnequalDepths(u32, u32),
    #[error("a handler relies on operands that may be gone")]
    HandlerTooDeep,
    #[error("control runs off the end")]
    FallsOffEnd,
}

impl Flaw {
    fn at(self, op: usize) -> VerifyError {
        VerifyError { code: None, op: Some(op), flaw: self }
    }
}

impl From<Flaw> for VerifyError {
    fn from(flaw: Flaw) -> VerifyError {
        VerifyError { code: None, op: None, flaw }
    }
}

/// Gives the depths of each of the unit's codes.
pub fn verify(unit: &Unit) -> Result<Vec<Depths>, VerifyError> {
    check_unit(unit)?;
    // Found once for each code, because any number of ops may make a function of it.
    let last_captures: Vec<Option<u32>> =
        unit.codes.iter().map(|code| code.captures.iter().copied().max()).collect();
    let verify_code = |code: &Code| {
        check_tables(code)?;
        check_constants(code)?;
        for (pc, op) in code.ops.iter().enumerate() {
            check_op(*op, code, unit, &last_captures).map_err(|flaw| flaw.at(pc))?;
        }
        check_generator(code)?;
        flow::depths(code)
    };
    let name =
        |error, code: &Code| VerifyError { code: Some(code.qualified_name.clone()), ..error };
    unit.codes.iter().map(|code| verify_code(code).map_err(|error| name(error, code))).collect()
}

fn require(condition: bool, flaw: Flaw) -> Result<(), Flaw> {
    if condition { Ok(()) } else { Err(flaw) }
}

fn require_index<T>(index: u32, items: &[T], what: &'static str) -> Result<(), Flaw> {
    require((index as usize) < items.len(), Flaw::Missing(what))
}

fn check_unit(unit: &Unit) -> Result<(), Flaw> {
    require(unit.codes.len() <= ITEMS_MAX, Flaw::TooMany("functions"))?;
    require(unit.globals.len() <= ITEMS_MAX, Flaw::TooMany("globals"))?;

    let top_level = unit.codes.first().ok_or(Flaw::Missing("top level"))?;
    require(
        top_level.captures.is_empty() && generator_start(top_level).is_none(),
        Flaw::TopLevelIsFunction,
    )
}

fn parameter_slots(code: &Code) -> u64 {
    let parameters = code.parameters;
    let stars = u64::from(parameters.has_star_args) + u64::from(parameters.has_star_keywords);
    u64::from(parameters.positional) + u64::from(parameters.keyword_only) + stars
}

fn check_tables(code: &Code) -> Result<(), Flaw> {
    require(code.ops.len() <= ITEMS_MAX, Flaw::TooMany("ops"))?;
    require(code.constants.len() <= ITEMS_MAX, Flaw::TooMany("constants"))?;
    require(code.locals.len() <= TABLE_MAX, Flaw::TooMany("variables"))?;
    require(code.handlers.len().max(code.handling.len()) <= TABLE_MAX, Flaw::TooMany("handlers"))?;
    require(code.lines.len() == code.ops.len(), Flaw::Missing("line"))?;
    require(!code.lines.contains(&0), Flaw::Missing("line"))?;

    let parameters = code.parameters;
    require(parameters.positional_only <= parameters.positional, Flaw::Missing("parameter"))?;
    let slots_filled_by_a_call = parameter_slots(code) + code.captures.len() as u64;
    require(slots_filled_by_a_call <= code.locals.len() as u64, Flaw::Missing("slot"))?;

    let require_range = |start: u32, end: u32| {
        require(start <= end && end as usize <= code.ops.len(), Flaw::Missing("range of ops"))
    };
    for handler in &code.handlers {
        require_range(handler.start, handler.end)?;
        require_index(handler.target, &code.ops, "target")?;
    }
    code.handling.iter().try_for_each(|handling| require_range(handling.start, handling.end))
}

fn check_constants(code: &Code) -> Result<(), Flaw> {
    for (index, constant) in code.constants.iter().enumerate() {
        if let Constant::Tuple(items) = constant {
            let earlier = &code.constants[..index];
            items.iter().try_for_each(|item| require_index(*item, earlier, "earlier constant"))?;
        }
    }
    Ok(())
}

fn check_op(op: Op, code: &Code, unit: &Unit, last_captures: &[Option<u32>]) -> Result<(), Flaw> {
    use Op::*;
    match op {
        Const(constant) => require_index(constant, &code.constants, "constant"),
        LoadLocal(slot) | StoreLocal(slot) | ClearLocal(slot) | MakeCell(slot) | LoadCell(slot)
        | StoreCell(slot) | ClearCell(slot) => require_index(slot, &code.locals, "slot"),
        LoadGlobal(slot) | StoreGlobal(slot) | DeleteGlobal(slot) => {
            require_index(slot, &unit.globals, "global")
        }

        GetAttr(name) | SetAttr(name) | DeleteAttr(name) | LoadMethod(name) => {
            let name = code.constants.get(name as usize).ok_or(Flaw::Missing("constant"))?;
            require(matches!(name, Constant::Str(_)), Flaw::NameIsNotString)
        }
        MakeFunction(inner) => {
            let last = last_captures.get(inner as usize).ok_or(Flaw::Missing("function"))?;
            last.map_or(Ok(()), |slot| require_index(slot, &code.locals, "slot to capture"))
        }
        _ => op.jump().map_or(Ok(()), |(target, _)| require_index(target, &code.ops, "target")),
    }
}

/// Where the `MakeGenerator` that opens a generator's body is.
fn generator_start(code: &Code) -> Option<usize> {
    let start = code.ops.iter().position(|op| !matches!(op, Op::MakeCell(_)))?;
    (code.ops[start] == Op::MakeGenerator).then_some(start)
}

/// A frame becomes a generator once, at its start, and only such a frame yields.
fn check_generator(code: &Code) -> Result<(), VerifyError> {
    let start = generator_start(code);
    let is_in_body = |target: u32| start.is_none_or(|start| target as usize > start);
    for (pc, op) in code.ops.iter().enumerate() {
        let is_in_place = match op {
            Op::MakeGenerator => start == Some(pc),
            Op::Yield => start.is_some(),
            _ => op.jump().is_none_or(|(target, _)| is_in_body(target)),
        };
        require(is_in_place, Flaw::MisplacedGenerator).map_err(|flaw| flaw.at(pc))?;
    }
    let handlers_are_in_body = code.handlers.iter().all(|handler| is_in_body(handler.target));
    Ok(require(handlers_are_in_body, Flaw::MisplacedGenerator)?)
}
