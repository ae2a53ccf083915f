//! The modules that turn values into bytes and back: `struct`, `array`, `binascii` and `zlib`.

pub mod binascii;
pub mod structs;
pub mod zlib;

use crate::error::{Cause, Interrupt};
use crate::machine::Machine;
use crate::value::Value;

/// An exception of a module's own class, which its natives are given as their first argument.
#[cold]
fn module_error(machine: &mut Machine, class: Value, message: &str) -> Interrupt {
    let mut make = || {
        if !machine.heap.builtin_ancestor(class)?.is_exception() {
            return Err(machine.heap.expected("an exception class", class));
        }
        let message = machine.heap.new_str(message)?;
        machine.new_exception(class, &[message])
    };
    make().map_or_else(|error| error, |exception| Cause::Throw(exception).into())
}
