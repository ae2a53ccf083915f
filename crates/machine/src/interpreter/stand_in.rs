//! Where an object of ours only stands in for CPython's.
//!
//! Such an object does its job, but its class or its identity would give it away. The library may
//! look at those, and for a program it is `Unsupported`.

use crate::bytecode::Origin;
use crate::error::{Result, unsupported};
use crate::heap::{Heap, Object, Region};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::types::Type;
use crate::value::Value;

impl Machine {
    pub(super) fn is_in_library(&self) -> bool {
        let (program, routine) = (self.heap.program(), self.frame().routine);
        program.is_builtin_routine(routine) || program.module_of(routine).origin == Origin::Library
    }

    /// Whether this is a class or function that a global of our own library holds.
    pub(super) fn is_from_library(&self, value: Value) -> bool {
        let program = self.heap.program();
        let holds = |module: ModuleId, name: &str| {
            module == ModuleId::PRELUDE
                && value.as_object().is_some_and(|it| it.region() == Region::Frozen)
                || program.module(module).origin == Origin::Library
                    && self.global_by_name(module, name).is_ok_and(|it| it == Some(value))
        };
        match self.heap.peek(value) {
            Some(Object::Function(function)) => {
                let routine = program.routine(function.routine);
                holds(routine.module, &routine.code.name)
            }
            // `_collections` makes classes that claim to be from `collections`, and so on.
            Some(Object::Class(class)) => {
                let Ok(Some(module)) = self.heap.lookup_str(&class.attributes, "__module__") else {
                    return false;
                };
                let (Ok(module), Ok(name)) = (self.heap.str(&module), self.heap.str(&class.name))
                else {
                    return false;
                };
                let has =
                    |module: &str| program.module_named(module).is_some_and(|it| holds(it, name));
                let module = module.split('.').next().unwrap_or_default();
                module.len() < 16 && (has(module) || has(&format!("_{module}")))
            }
            _ => false,
        }
    }

    /// `type(value)`.
    pub(super) fn visible_class(&self, value: Value) -> Result<Value> {
        let heap = &self.heap;
        let has = |class, name| !heap.lacks(class, name);
        let is_stand_in = match heap.object(value)? {
            Some(Object::Instance(it)) => has(it.class, const { Value::name("__stand_in__") }),
            Some(Object::Iterator(it)) => it.class == Type::RangeIterator && it.extra.is_none(),
            _ => false,
        };
        if is_stand_in && self.program().module_of(self.frame().routine).origin == Origin::Program {
            // It may name the class that it stands in for.
            let named = heap.class_attribute(heap.class_of(value)?, "__stand_in__")?;
            if let Some(class) = named.filter(|it| it.as_type().is_some()) {
                return Ok(class);
            }
            return Err(unsupported(format!("the class of this '{}'", heap.type_name(value))));
        }
        heap.class_of(value)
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
    if left != right
        && let Some(id) = heap.id_of_weak_reference(right)
    {
        return Ok(heap.id_of_weak_reference(left) == Some(id));
    }
    Ok(left == right || right.as_object().is_some() && heap.are_one(left, right)?)
}
