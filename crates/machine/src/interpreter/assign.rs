//! Assigning to the attributes that are an object's own structure, and no entry of its `__dict__`.

use crate::error::{Interrupt, Result, raise, type_error, unsupported};
use crate::heap::{Instance, Object, View};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

impl Machine {
    /// `instance.__class__ = class`, between classes whose instances are laid out alike.
    pub(super) fn change_class(&mut self, object: Value, class: Option<Value>) -> Result<()> {
        let (old, new) = (self.heap.class_of(object)?, class.unwrap_or(Value::NONE));
        let (Some(from), Some(to)) = (self.heap.class(old)?, self.heap.class(new)?) else {
            return Err(type_error("__class__ can only change between a program's own classes"));
        };
        let have_open_attributes =
            self.has_open_attributes(old)? && self.has_open_attributes(new)?;
        if from.builtin != to.builtin || !have_open_attributes {
            return Err(unsupported("assigning a `__class__` with another layout"));
        }
        self.change_instance(object, |instance| instance.class = new)
    }

    /// `instance.__dict__ = attributes`. Deleting it leaves an empty one.
    pub(super) fn change_dict(&mut self, object: Value, attributes: Option<Value>) -> Result<()> {
        let attributes = attributes.map_or_else(|| self.heap.new_dict(), Ok)?;
        self.heap.dict(self.heap.plain(attributes)?)?;
        if self.heap.instance(attributes)?.is_some() {
            return Err(unsupported("a subclass of `dict` as a `__dict__`"));
        }
        self.change_instance(object, |instance| instance.attributes = attributes)
    }

    fn change_instance(&mut self, object: Value, change: impl FnOnce(&mut Instance)) -> Result<()> {
        if let Some(Object::Instance(instance)) = self.heap.object_mut(object)? {
            change(instance);
        }
        Ok(())
    }

    /// Refuses a change that a class or a function does not allow.
    pub(super) fn check_assignable(
        &self,
        object: Value,
        name: &str,
        value: Option<Value>,
    ) -> Result<()> {
        match (self.heap.view(&object)?, name) {
            (View::Other(Object::Class(_)), "__bases__" | "__class__") => Err(unassignable(name)),
            (View::Other(Object::Class(_)), "__mro__" | "__base__" | "__dict__") => {
                Err(raise(Type::AttributeError, format!("attribute '{name}' is not writable")))
            }
            (
                View::Other(Object::Function(_)),
                "__defaults__" | "__kwdefaults__" | "__code__" | "__dict__" | "__class__",
            ) => Err(unassignable(name)),
            (View::Other(Object::Function(_)), "__name__" | "__qualname__") => {
                self.heap.str(&value.unwrap_or(Value::NONE)).map(drop)
            }
            _ => Ok(()),
        }
    }
}

fn unassignable(name: &str) -> Interrupt {
    unsupported(format!("assigning to `{name}`"))
}
