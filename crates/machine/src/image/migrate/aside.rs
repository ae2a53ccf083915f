//! Running functions of the new program in a translated machine, beside the agent.

use std::mem::take;

use super::{Mismatch, Result};
use crate::bytecode::Op;
use crate::heap::{Fuel, Object};
use crate::machine::{Machine, Stop};
use crate::stack::Role;
use crate::value::Value;

/// What they may spend: so much in all, and so much more for each object that they work on.
const FUEL_AT_FIRST: u64 = 1_000_000;
const FUEL_PER_OBJECT: u64 = 1_000;

/// The method by which a class of the library takes over an instance that has the fields of an earlier release.
pub const CONVERT: &str = "_convert__";

/// The agent's frames are set aside, so that no exception reaches them. A list keeps their values, and `kept`, from the collector.
pub fn beside_agent(
    machine: &mut Machine,
    kept: &[Value],
    objects: usize,
    work: impl FnOnce(&mut Machine) -> Result<()>,
) -> Result<()> {
    let agent =
        (take(&mut machine.frames), take(&mut machine.stack), take(&mut machine.is_waiting));
    let roots = machine.heap.allocate(Object::List([kept, &agent.1[..]].concat()))?;
    machine.stack.push(roots);
    let allowance = Fuel::new(FUEL_AT_FIRST + FUEL_PER_OBJECT * objects as u64);
    let fuel = std::mem::replace(&mut machine.heap.fuel, allowance);
    work(machine)?;
    (machine.frames, machine.stack, machine.is_waiting) = agent;
    machine.heap.fuel = fuel;
    Ok(())
}

/// Returns the function's value, or why it has stopped without one.
pub fn call(
    machine: &mut Machine,
    function: Value,
    argument: Value,
) -> Result<std::result::Result<Value, Stop>> {
    let slots = machine.stack.len();
    machine.enter(function, &[argument], &[], Role::Boundary, Value::NONE)?;
    let is_returning = |machine: &Machine| matches!(machine.frames[..], [it] if machine.program().routine(it.routine).code.ops[it.pc as usize] == Op::Return);
    while !is_returning(machine) {
        machine.heap.fuel.top_up();
        match machine.step() {
            Stop::Paused => {}
            stop => return Ok(Err(stop)),
        }
    }
    let value = machine.stack.last().copied().unwrap_or(Value::NONE);
    machine.stack.truncate(slots);
    machine.frames.clear();
    Ok(Ok(value))
}

/// `kept` is a value that the machine's stack does not hold, and that must survive.
pub fn convert(machine: &mut Machine, instances: &[Value], kept: Value) -> Result<()> {
    if instances.is_empty() {
        return Ok(());
    }
    beside_agent(machine, &[instances, &[kept]].concat(), instances.len(), |machine| {
        for &instance in instances {
            if let Some(Object::Instance(it)) = machine.heap.peek(instance)
                && let Some(method) = machine.heap.class_attribute(it.class, CONVERT)?
                && call(machine, method, instance)?.is_ok()
            {
                continue;
            }
            return Err(Mismatch(format!(
                "it holds an instance of `{}`, which the new code's version of its library cannot take over",
                machine.heap.bare_type_name(instance)
            )));
        }
        Ok(())
    })
}
