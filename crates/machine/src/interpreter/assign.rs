//! Setting and deleting attributes: by a hook, by a descriptor, in a `__dict__`, or in what is the
//! object's own structure. Throughout, a value of `None` means deleting.

use super::inheritance::is_data;
use super::members::FUNCTION_FIELDS;
use crate::bytecode::Origin;
use crate::error::{Interrupt, Result, raise, type_error, unsupported};
use crate::heap::{Class, Instance, Object, Storage, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("setattr", setattr),
    Native::function("delattr", delattr),
    Native::method("object.__setattr__", object_setattr),
    Native::method("object.__delattr__", object_delattr),
    Native::method("type.__setattr__", object_setattr),
    Native::method("type.__delattr__", object_delattr),
];

/// Special methods that would change what a program means, and that we would not call.
pub(super) const UNSUPPORTED_METHODS: [&str; 1] = ["__del__"];

impl Machine {
    /// Sets an attribute, or with `None` deletes it. May delegate.
    pub(super) fn change_attribute(
        &mut self,
        object: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let hook = if value.is_some() { "__setattr__" } else { "__delattr__" };
        match self.heap.special(object, hook)? {
            Some(method) if !self.is_private_state(name) => {
                self.delegate_method(method, object, &[&[name], value.as_slice()].concat())
            }
            _ => self.change_without_hook(object, name, value),
        }
    }

    /// Whether the library is using a slot such as `_year__`, which stands for a field of a C structure.
    pub(super) fn is_private_state(&self, name: Value) -> bool {
        let is_private =
            |it: &str| it.starts_with('_') && !it.starts_with("__") && it.ends_with("__");
        self.heap.str(&name).is_ok_and(is_private)
            && self.program().module_of(self.frame().routine).origin != Origin::Program
    }

    fn change_without_hook(
        &mut self,
        object: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let text = self.heap.str(&name)?;
        if let Some(metaclass) = self.heap.class(object)?.and_then(Class::metaclass)
            && let Some(attribute) = self.heap.class_attribute(metaclass, text)?
            && let Some((function, arguments)) = self.descriptor_change(attribute, object, value)?
        {
            return self.delegate("_call_for_effect", &[&[function], &arguments[..]].concat());
        }
        self.check_assignable(object, text, value)?;
        let table = match self.heap.view(&object)? {
            View::Instance(&instance) => {
                return self.change_in_instance(object, instance, name, value);
            }
            View::Other(Object::Class(_)) if UNSUPPORTED_METHODS.contains(&text) => {
                return Err(unsupported(format!("defining `{text}`")));
            }
            View::Other(Object::Class(_)) if matches!(text, "__name__" | "__qualname__") => {
                return self.rename_class(object, text == "__name__", value);
            }
            View::Other(Object::Class(_)) if text == "__eq__" => {
                self.detach_hash(object)?;
                object
            }
            View::Other(Object::Class(_)) => object,
            View::Other(Object::Function(_))
                if matches!(text, "__defaults__" | "__kwdefaults__") =>
            {
                return self.change_defaults(
                    object,
                    text == "__defaults__",
                    value.unwrap_or(Value::NONE),
                );
            }
            View::Other(Object::Function(_)) if FUNCTION_FIELDS.contains(&text) => {
                self.function_fields(object)?
            }
            View::Other(Object::Function(_)) => {
                let dict = self.function_dict(object, "__dict__")?;
                match value {
                    Some(value) => return self.set_in_own_dict(dict, name, value),
                    None => dict,
                }
            }
            View::Other(Object::Property { .. }) if text == "__doc__" => {
                return self.document(object, value.unwrap_or(Value::NONE));
            }
            View::Other(Object::Cell(_)) if text == "cell_contents" => {
                return self.set_cell(object, value.unwrap_or(Value::UNBOUND));
            }
            View::Module(module) => return self.change_global(module, name, value),
            View::Type(class) => {
                return Err(type_error(format!(
                    "cannot change the immutable type '{}'",
                    class.name()
                )));
            }
            View::Other(Object::Generator(_)) if matches!(text, "__name__" | "__qualname__") => {
                return Err(unsupported("renaming a generator"));
            }
            _ => return Err(self.no_attribute(object, name)),
        };
        self.change_entry(object, table, name, value)
    }

    /// The heap compares a key by its fields or by its plain value only while its class stores no
    /// `__hash__`. So a class that is given another `__eq__` must store the one that it has.
    fn detach_hash(&mut self, class: Value) -> Result<()> {
        let name = const { Value::name("__hash__") };
        let builtin = self.heap.builtin_ancestor(class)?;
        let hash = match self.heap.class_attribute(class, "__hash__")? {
            Some(hash)
                if self.heap.lookup_str(self.heap.dict(class)?, "__hash_fields__")?.is_some() =>
            {
                hash
            }
            None if is_data(builtin) => self.get_attribute(Value::builtin_type(builtin), name)?,
            _ => return Ok(()),
        };
        self.heap.insert(class, name, hash)?;
        Ok(())
    }

    fn change_defaults(
        &mut self,
        function: Value,
        are_positional: bool,
        defaults: Value,
    ) -> Result<()> {
        // The `__new__` of a named tuple binds its own arguments, and keeps its defaults in its dict.
        let (own, name) = (self.function_dict(function, "__dict__")?, Value::name("__defaults__"));
        // So does the `__init__` of a dataclass, which has a function to change them.
        if let Some(change) = self.heap.lookup_str(self.heap.dict(own)?, "_change_defaults__")? {
            let arguments = [change, function, Value::bool(are_positional), defaults];
            return self.delegate("_call_for_effect", &arguments);
        }
        if are_positional && self.heap.lookup(self.heap.dict(own)?, name)?.is_some() {
            return self.heap.insert(own, name, defaults).map(drop);
        }
        let Some(Object::Function(old)) = self.heap.object(function)? else { return Ok(()) };
        let shape = self.program().routine(old.routine).code.parameters;
        // Decorators copy defaults to a wrapper of `*args` alone, which never uses them.
        let is_wrapper = shape.positional == 0 && shape.has_star_args;
        let parameters = if is_wrapper { usize::MAX } else { shape.positional as usize };
        match (self.heap.view(&defaults)?, are_positional) {
            (View::None, _) | (View::Dict(_), false) => {}
            (View::Tuple(items), true) if items.len() <= parameters => {}
            (View::Tuple(_), true) | (View::Instance(_), _) => {
                return Err(unsupported("these defaults for a function"));
            }
            _ => {
                return Err(type_error(
                    "a function's defaults must be a tuple, and its keyword defaults a dict",
                ));
            }
        }
        if let Some(Object::Function(function)) = self.heap.object_mut(function)? {
            *(if are_positional {
                &mut function.defaults
            } else {
                &mut function.keyword_defaults
            }) = defaults;
        }
        Ok(())
    }

    fn change_in_instance(
        &mut self,
        object: Value,
        instance: Instance,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let text = self.heap.str(&name)?;
        if self.heap.storage(instance.class, self.heap.plain(name)?)? == Storage::Slot {
            if instance.packed().is_some() {
                return Err(self.no_attribute(object, name));
            }
            return self.change_entry(object, instance.attributes, name, value);
        } else if let Some(attribute) = self.heap.class_attribute(instance.class, text)? {
            if let Some((function, arguments)) = self.descriptor_change(attribute, object, value)? {
                return self.delegate("_call_for_effect", &[&[function], &arguments[..]].concat());
            }
        } else if text == "tb_next" && instance.class.as_type() == Some(Type::Traceback) {
            // `unittest` cuts off its own frames, which are never there.
            let is_last = self.positions_in(object)?.len() == 1 && value == Some(Value::NONE);
            return if is_last { Ok(()) } else { Err(unassignable(text)) };
        } else if text == "__class__" {
            return self.change_class(object, value);
        } else if text == "__dict__" && self.has_open_attributes(instance.class)? {
            self.check_dict_may_change(instance.class, value)?;
            return self.change_dict(object, value);
        } else if self.heap.exception(object)?.is_some()
            && self.change_exception_field(object, name, value)?
        {
            return Ok(());
        }
        if !self.has_open_attributes(instance.class)? {
            return Err(self.no_attribute(object, name));
        }
        let dict = self.heap.instance_dict_or_new(&instance)?;
        match value {
            Some(value) => self.set_in_own_dict(dict, name, value),
            None => self.change_entry(object, dict, name, None),
        }
    }

    /// The call by which a descriptor takes over a change, if it does.
    pub(super) fn descriptor_change(
        &self,
        attribute: Value,
        object: Value,
        value: Option<Value>,
    ) -> Result<Option<(Value, Vec<Value>)>> {
        let (set, delete, mut arguments) = match self.heap.object(attribute)? {
            Some(&Object::Property { set, delete, .. }) => (set, delete, vec![object]),
            Some(Object::Instance(instance)) => {
                let set = self.heap.special(attribute, "__set__")?;
                let delete = self.heap.special(attribute, "__delete__")?;
                let is_overridden = if value.is_some() { set } else { delete }.is_some();
                if !is_overridden
                    && matches!(self.heap.object(instance.payload)?, Some(Object::Property { .. }))
                {
                    return self.descriptor_change(instance.payload, object, value);
                }
                if set.is_none() && delete.is_none() {
                    return Ok(None);
                }
                if let Some(method) = if value.is_some() { set } else { delete } {
                    let arguments = Vec::from_iter([object].into_iter().chain(value));
                    return self.method_call(method, attribute, &arguments).map(Some);
                }
                (Value::NONE, Value::NONE, Vec::new())
            }
            _ => return Ok(None),
        };
        let (function, role) = if value.is_some() { (set, "setter") } else { (delete, "deleter") };
        if function.is_none() {
            let class = self.heap.type_name(object);
            return Err(raise(
                Type::AttributeError,
                format!("property of '{class}' object has no {role}"),
            ));
        }
        arguments.extend(value);
        Ok(Some((function, arguments)))
    }

    pub(super) fn change_entry(
        &mut self,
        object: Value,
        table: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let name = self.heap.plain(name)?;
        if let Some(value) = value {
            return self.heap.insert(table, name, value).map(drop);
        }
        let removed = self.heap.remove(table, name)?;
        removed.map(drop).ok_or_else(|| self.no_attribute(object, name))
    }

    /// `instance.__class__ = class`, between classes whose instances are laid out alike.
    fn change_class(&mut self, object: Value, class: Option<Value>) -> Result<()> {
        let (old, new) = (self.heap.class_of(object)?, class.unwrap_or(Value::NONE));
        let (Some(from), Some(to)) = (self.heap.class(old)?, self.heap.class(new)?) else {
            return Err(type_error("__class__ can only change between a program's own classes"));
        };
        let have_open_attributes =
            self.has_open_attributes(old)? && self.has_open_attributes(new)?;
        let agree_on_slots = self.heap.has_slots(old)? == self.heap.has_slots(new)?;
        if from.builtin != to.builtin || !have_open_attributes || !agree_on_slots {
            return Err(unsupported("assigning a `__class__` with another layout"));
        }
        self.change_instance(object, |instance| instance.class = new)
    }

    /// A `__dict__` that one of CPython's C classes provides cannot be deleted, and a stream's cannot be replaced.
    fn check_dict_may_change(&self, class: Value, attributes: Option<Value>) -> Result<()> {
        if self.heap.class_attribute(class, "__fixed_dict__")?.is_some() {
            return Err(raise(Type::AttributeError, "attribute '__dict__' is not writable"));
        }
        let slots = self.heap.class_attribute(class, "__c_slots__")?;
        let slots = slots.and_then(|it| self.heap.items(it).ok()).unwrap_or_default();
        let is_of_c_class = slots.contains(&const { Value::name("__dict__") })
            || self.heap.builtin_ancestor(class)?.is_exception();
        if is_of_c_class && attributes.is_none() {
            return Err(type_error("cannot delete __dict__"));
        }
        Ok(())
    }

    /// `instance.__dict__ = attributes`. Deleting it leaves an empty one.
    fn change_dict(&mut self, object: Value, attributes: Option<Value>) -> Result<()> {
        let attributes = attributes.map_or_else(|| self.heap.new_dict(), Ok)?;
        self.heap.dict(self.heap.plain(attributes)?)?;
        if self.heap.instance(attributes)?.is_some() {
            return Err(unsupported("a subclass of `dict` as a `__dict__`"));
        }
        match self.heap.instance(object)? {
            Some(&instance) if self.heap.has_slots(instance.class)? => {
                let name = const { Value::name("__dict__") };
                self.change_entry(object, instance.attributes, name, Some(attributes))
            }
            _ => self.change_instance(object, |instance| instance.attributes = attributes),
        }
    }

    fn change_instance(&mut self, object: Value, change: impl FnOnce(&mut Instance)) -> Result<()> {
        if let Some(Object::Instance(instance)) = self.heap.object_mut(object)? {
            change(instance);
        }
        Ok(())
    }

    /// Refuses a change that a class or a function does not allow.
    fn check_assignable(&self, object: Value, name: &str, value: Option<Value>) -> Result<()> {
        match (self.heap.view(&object)?, name) {
            // CPython would refuse some of these changes, and would honour others in code that is
            // native here.
            (View::Other(Object::Class(_) | Object::Function(_)), _)
                if !self.is_in_library() && self.is_from_library(object) =>
            {
                Err(unsupported(format!("changing `{name}` of a class or function of the library")))
            }
            (View::Other(Object::Class(_)), "__bases__" | "__class__") => Err(unassignable(name)),
            (View::Other(Object::Class(class)), "__abstractmethods__")
                if class.metaclass().is_none() =>
            {
                Err(unsupported("`__abstractmethods__` in a class without a metaclass"))
            }
            (View::Other(Object::Class(_)), "__mro__" | "__base__" | "__dict__") => {
                Err(raise(Type::AttributeError, format!("attribute '{name}' is not writable")))
            }
            (View::Other(Object::Function(_)), "__code__" | "__dict__" | "__class__") => {
                Err(unassignable(name))
            }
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

fn setattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name, value] = args.exactly()?;
    change_by_builtin(machine, object, name, Some(value))
}

fn delattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    change_by_builtin(machine, object, name, None)
}

/// Unlike the statements, the functions must turn whatever a hook returns into `None`.
fn change_by_builtin(
    machine: &mut Machine,
    object: Value,
    name: Value,
    value: Option<Value>,
) -> Result<Value> {
    machine.heap.str(&name)?;
    let hook = if value.is_some() { "__setattr__" } else { "__delattr__" };
    let Some(method) = machine.heap.special(object, hook)? else {
        return machine.change_without_hook(object, name, value).map(|()| Value::NONE);
    };
    let method = machine.bound(method, object)?;
    machine.delegate("_call_for_effect", &[&[method, name], value.as_slice()].concat())
}

/// Only the methods of `type` may change a class.
fn check_receiver(machine: &Machine, args: Args<'_>, object: Value) -> Result<()> {
    if machine.is_class(object)? && args.name.starts_with("object.") {
        return Err(args.error("cannot be applied to a class"));
    }
    Ok(())
}

fn object_setattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name, value] = args.exactly()?;
    check_receiver(machine, args, object)?;
    machine.change_without_hook(object, name, Some(value)).map(|()| Value::NONE)
}

fn object_delattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    check_receiver(machine, args, object)?;
    machine.change_without_hook(object, name, None).map(|()| Value::NONE)
}
