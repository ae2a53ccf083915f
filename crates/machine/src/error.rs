//! The ways in which an instruction can fail to produce its value at once.
//!
//! They all travel as the `Err` of one `Result`, so that `?` carries them out of any depth of
//! library code to the interpreter, which acts on them with nothing left on the host's stack.

use crate::interpreter::Resumption;
use crate::machine::Stop;
use crate::types::Type;
use crate::value::Value;

pub type Result<T> = std::result::Result<T, Interrupt>;

/// Boxed, to keep the `Result` of the common case small.
#[derive(Debug)]
pub struct Interrupt(pub Box<Cause>);

#[derive(Debug)]
pub enum Cause {
    /// Raise a built-in exception with this message.
    Raise(Type, String),
    /// Raise a built-in exception with these arguments, as `KeyError(key)`.
    RaiseWith(Type, Vec<Value>),
    /// Raise an exception that exists already.
    Throw(Value),
    /// Call a function, then run this instruction again. See [`crate::Machine::ask`].
    Ask { question: [Value; 2], function: Value, arguments: Vec<Value> },
    /// Call a function, whose value is this instruction's. See [`crate::Machine::delegate`].
    Delegate { function: Value, arguments: Vec<Value> },
    /// Run a generator, whose next value is this instruction's.
    Resume { generator: Value, how: Resumption },
    /// Like `Delegate`, but the function runs inside a new boundary with this handle.
    Boundary { function: Value, arguments: Vec<Value>, handle: Value },
    /// Return to the host, whose answer is this instruction's value.
    Stop(Stop),
    /// Only the program's `__hash__` or `__eq__` can decide a search in a dict or set. Nothing has changed yet.
    /// It is `Unsupported` unless some caller turns it into a question, as [`crate::Machine::locate`] does.
    CustomKey,
    /// CPython would do something that we do not. Cannot be caught.
    Unsupported(String),
    /// Cannot be caught.
    Exhausted(Resource),
    /// The bytecode or the image makes no sense. Cannot be caught, and fails only this agent.
    Fault(String),
}

/// The parts of a budget that the machine itself counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Fuel,
    Memory,
}

impl Interrupt {
    pub fn is_custom_key(&self) -> bool {
        matches!(*self.0, Cause::CustomKey)
    }

    /// Whether it ends the agent, whatever the program does.
    pub fn is_fatal(&self) -> bool {
        matches!(*self.0, Cause::Unsupported(_) | Cause::Exhausted(_) | Cause::Fault(_))
    }
}

impl From<Cause> for Interrupt {
    #[cold]
    fn from(cause: Cause) -> Interrupt {
        Interrupt(Box::new(cause))
    }
}

#[cold]
pub fn raise(class: Type, message: impl Into<String>) -> Interrupt {
    Cause::Raise(class, message.into()).into()
}

#[cold]
pub fn type_error(message: impl Into<String>) -> Interrupt {
    raise(Type::TypeError, message)
}

#[cold]
pub fn value_error(message: impl Into<String>) -> Interrupt {
    raise(Type::ValueError, message)
}

#[cold]
pub fn key_error(key: Value) -> Interrupt {
    Cause::RaiseWith(Type::KeyError, vec![key]).into()
}

/// `construct` completes the sentence "… is not supported".
#[cold]
pub fn unsupported(construct: impl Into<String>) -> Interrupt {
    Cause::Unsupported(construct.into()).into()
}

#[cold]
pub fn fault(message: impl Into<String>) -> Interrupt {
    Cause::Fault(message.into()).into()
}
