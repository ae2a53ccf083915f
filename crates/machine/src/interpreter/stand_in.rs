//! Where an object of ours only stands in for CPython's.
//!
//! Such an object does its job, but its class or its identity would give it away. The library may
//! look at those, and for a program it is `Unsupported`.

use crate::error::{Result, unsupported};
use crate::heap::{Heap, Object};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// These are kept among a function's attributes once they are assigned, and in CPython are not.
const FUNCTION_FIELDS: [&str; 4] = ["__name__", "__qualname__", "__doc__", "__module__"];

impl Machine {
    pub(super) fn is_in_library(&self) -> bool {
        let (program, routine) = (self.heap.program(), self.frame().routine);
        program.is_builtin_routine(routine) || program.module_of(routine).is_library
    }

    /// `type(value)`.
    pub(super) fn visible_class(&self, value: Value) -> Result<Value> {
        let heap = &self.heap;
        let has = |class, name| !heap.lacks(class, name);
        let is_stand_in = match heap.object(value)? {
            Some(Object::Instance(it)) => has(it.class, const { Value::name("__stand_in__") }),
            Some(Object::Class(_)) => has(value, const { Value::name("__implements__") }),
            Some(Object::Iterator(it)) => it.class == Type::RangeIterator && it.extra.is_none(),
            _ => false,
        };
        if is_stand_in && !self.is_in_library() {
            return Err(unsupported(format!("the class of this '{}'", heap.type_name(value))));
        }
        heap.class_of(value)
    }

    pub(super) fn function_dict(&mut self, function: Value) -> Result<Value> {
        let attributes = self.function_attributes(function)?;
        for name in FUNCTION_FIELDS {
            if self.heap.lookup_str(self.heap.dict(attributes)?, name)?.is_some() {
                return Err(unsupported(format!(
                    "the `__dict__` of a function with a new `{name}`"
                )));
            }
        }
        Ok(attributes)
    }
}

/// `left is right`. A traceback is a token that is made afresh whenever it is asked for.
#[inline]
pub(super) fn is_same_object(heap: &Heap, left: Value, right: Value) -> Result<bool> {
    let is_traceback = |value| match heap.peek(value) {
        Some(Object::Instance(it)) => it.class == Value::builtin_type(Type::Traceback),
        _ => false,
    };
    if left != right && is_traceback(right) && is_traceback(left) {
        return Err(unsupported("comparing tracebacks"));
    }
    Ok(left == right)
}
