//! Reading, setting and deleting attributes, by Python's rules for descriptors.

use super::members::{exists_in_cpython, native_member};
use crate::error::{Interrupt, Result, raise, type_error, unsupported};
use crate::heap::{Instance, Object, View, frozen};
use crate::library::{Args, Native, NativeKind, slot};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[
    Native::function("getattr", getattr),
    Native::function("hasattr", hasattr),
    Native::function("setattr", setattr),
    Native::function("delattr", delattr),
    Native::function("_special", special),
    Native::function("_bind", bind),
    Native::method("object.__getattribute__", object_getattribute),
    Native::method("object.__setattr__", object_setattr),
    Native::method("object.__delattr__", object_delattr),
];

/// Special methods that would change what a program means, and that we would not call.
pub(super) const UNSUPPORTED_METHODS: [&str; 3] = ["__hash__", "__del__", "__getattribute__"];

pub(super) enum Found {
    Value(Value),
    /// Not yet made into an object, as a call does not need one.
    Method {
        function: Value,
        receiver: Value,
    },
    /// The value of this call, which is of a property or of another descriptor.
    Computed {
        function: Value,
        arguments: Vec<Value>,
    },
    Missing,
}

impl Machine {
    /// `object.name`. May delegate.
    pub(super) fn get_attribute(&mut self, object: Value, name: Value) -> Result<Value> {
        let found = self.find_attribute(object, name)?;
        self.resolve(found, object, name)
    }

    pub(super) fn resolve(&mut self, found: Found, object: Value, name: Value) -> Result<Value> {
        match found {
            Found::Value(value) => Ok(value),
            Found::Method { function, receiver } => {
                self.heap.allocate(Object::Method { function, receiver })
            }
            Found::Computed { function, arguments }
                if self.heap.special(object, "__getattr__")?.is_some() =>
            {
                self.delegate(
                    "_compute_or_getattr",
                    &[&[object, name, function], &arguments[..]].concat(),
                )
            }
            Found::Computed { function, arguments } => self.delegate_call(function, arguments),
            Found::Missing => match self.heap.special(object, "__getattr__")? {
                Some(fallback) => self.delegate_method(fallback, object, &[name]),
                None => Err(self.no_attribute(object, name)),
            },
        }
    }

    pub(super) fn find_attribute(&mut self, object: Value, name: Value) -> Result<Found> {
        let long;
        let key = self.heap.plain(name)?;
        let name = match name.as_short_str() {
            Some(short) => short,
            None => {
                long = self.heap.str(&name)?.to_owned();
                self.heap.charge_bytes(long.len())?;
                &long
            }
        };
        match self.heap.view(&object)? {
            View::Instance(&instance) => self.instance_attribute(object, instance, key, name),
            View::Type(_) | View::Other(Object::Class(_)) => self.attribute_of_class(object, name),
            View::Other(&Object::Super { class, receiver }) => {
                self.super_attribute(class, receiver, name)
            }
            _ => match self.intrinsic_attribute(object, name)? {
                Some(value) => Ok(Found::Value(value)),
                None => self.builtin_attribute(object, name),
            },
        }
    }

    fn instance_attribute(
        &mut self,
        object: Value,
        instance: Instance,
        key: Value,
        name: &str,
    ) -> Result<Found> {
        let inherited = self.heap.inherited(instance.class, key)?;
        if let Some(attribute) = inherited
            && self.is_data_descriptor(attribute)?
        {
            return self.bind(attribute, Some(object), instance.class);
        }
        if let Some(own) = self.heap.lookup_str(self.heap.dict(instance.attributes)?, name)? {
            return Ok(Found::Value(own));
        }
        match inherited {
            Some(attribute) => self.bind(attribute, Some(object), instance.class),
            None if name == "__dict__" && self.has_open_attributes(instance.class)? => {
                Ok(Found::Value(instance.attributes))
            }
            None => self.builtin_attribute(object, name),
        }
    }

    fn attribute_of_class(&mut self, class: Value, name: &str) -> Result<Found> {
        if name == "__dict__" && self.heap.class(class)?.is_some() {
            let function = self.helper("_class_dict")?;
            return Ok(Found::Computed { function, arguments: vec![class] });
        }
        if let Some(value) = self.class_intrinsic(class, name)? {
            return Ok(Found::Value(value));
        }
        match self.inherited_by_class(class, class, name)? {
            Found::Missing => self.builtin_attribute(class, name),
            found => Ok(found),
        }
    }

    /// What `class` gets from `start`, which is itself or one of its bases.
    fn inherited_by_class(&mut self, class: Value, start: Value, name: &str) -> Result<Found> {
        if let Some(attribute) = self.heap.class_attribute(start, name)? {
            return self.bind(attribute, None, class);
        }
        let builtin = self.heap.builtin_ancestor(start)?;
        let Some(native) = native_member(builtin, name)? else { return Ok(Found::Missing) };
        match super::slots::of_object_itself(builtin, name).or_else(|| slot(builtin, native)) {
            Some(own) => Ok(Found::Value(Value::native(own))),
            None => self.unbound_member(native, class),
        }
    }

    fn super_attribute(&mut self, class: Value, receiver: Value, name: &str) -> Result<Found> {
        match name {
            "__thisclass__" => return Ok(Found::Value(class)),
            "__self__" => return Ok(Found::Value(receiver)),
            "__self_class__" if self.is_class(receiver)? => return Ok(Found::Value(receiver)),
            "__self_class__" => return self.heap.class_of(receiver).map(Found::Value),
            _ => {}
        }
        let Some(base) = self.base_of(class)? else { return Ok(Found::Missing) };
        if self.is_class(receiver)? {
            return self.inherited_by_class(receiver, base, name);
        }
        match self.heap.class_attribute(base, name)? {
            Some(attribute) => self.bind(attribute, Some(receiver), self.heap.class_of(receiver)?),
            None if name == "__class__" => Ok(Found::Value(Value::builtin_type(Type::Super))),
            None => self.builtin_attribute(receiver, name),
        }
    }

    /// What an attribute that was found in `class` gives, to an instance or to the class itself.
    pub(super) fn bind(
        &self,
        attribute: Value,
        instance: Option<Value>,
        class: Value,
    ) -> Result<Found> {
        let method = |function, receiver| Found::Method { function, receiver };
        if let Some(get) = self.heap.special(attribute, "__get__")? {
            let arguments = vec![attribute, instance.unwrap_or(Value::NONE), class];
            return Ok(Found::Computed { function: get, arguments });
        }
        Ok(match (self.heap.view(&attribute)?, instance) {
            (View::Other(Object::StaticMethod(function)), _) => Found::Value(*function),
            (View::Other(&Object::ClassMethod(inner)), _) => match self.heap.object(inner)? {
                // What it wraps may be a descriptor too, which sees the class as its instance.
                Some(Object::Property { .. }) => self.bind(inner, Some(class), class)?,
                _ if self.heap.special(inner, "__get__")?.is_some() => {
                    self.bind(inner, Some(class), class)?
                }
                _ => method(inner, class),
            },
            (View::Other(Object::Function(function)), Some(receiver))
                if !self.heap.program().is_builtin_routine(function.routine) =>
            {
                method(attribute, receiver)
            }
            (View::Native(native), Some(receiver))
                if matches!(native.get().kind, NativeKind::Method | NativeKind::Slot) =>
            {
                method(attribute, receiver)
            }
            (View::Other(Object::Property { get, .. }), Some(_)) if get.is_none() => {
                return Err(raise(Type::AttributeError, "this property has no getter"));
            }
            (View::Other(Object::Property { get, .. }), Some(receiver)) => {
                Found::Computed { function: *get, arguments: vec![receiver] }
            }
            _ => Found::Value(attribute),
        })
    }

    /// An attribute of the receiver's class, as the receiver sees it. May ask.
    pub(super) fn bound(&mut self, attribute: Value, receiver: Value) -> Result<Value> {
        match self.bind(attribute, Some(receiver), self.heap.class_of(receiver)?)? {
            Found::Computed { function, arguments } => {
                self.ask("_call", &[&[function], &arguments[..]].concat())
            }
            found => self.resolve(found, receiver, Value::NONE),
        }
    }

    fn is_data_descriptor(&self, attribute: Value) -> Result<bool> {
        let has = |name| self.heap.special(attribute, name).map(|method| method.is_some());
        Ok(match self.heap.object(attribute)? {
            Some(Object::Property { .. }) => true,
            Some(Object::Instance(_)) => has("__get__")? && (has("__set__")? || has("__delete__")?),
            _ => false,
        })
    }

    /// Sets an attribute, or with `None` deletes it. May delegate.
    pub(super) fn change_attribute(
        &mut self,
        object: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let hook = if value.is_some() { "__setattr__" } else { "__delattr__" };
        match self.heap.special(object, hook)? {
            Some(method) => {
                self.delegate_method(method, object, &[&[name], value.as_slice()].concat())
            }
            None => self.change_without_hook(object, name, value),
        }
    }

    fn change_without_hook(
        &mut self,
        object: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let text = self.heap.str(&name)?;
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
            View::Other(Object::Class(_)) => object,
            View::Other(Object::Function(_)) => self.function_attributes(object)?,
            View::Module(_) => return Err(frozen()),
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

    fn change_in_instance(
        &mut self,
        object: Value,
        instance: Instance,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let text = self.heap.str(&name)?;
        if let Some(attribute) = self.heap.class_attribute(instance.class, text)? {
            if let Some((function, arguments)) = self.descriptor_change(attribute, object, value)? {
                return self.delegate("_call_for_effect", &[&[function], &arguments[..]].concat());
            }
        } else if text == "__class__" {
            return self.change_class(object, value);
        } else if text == "__dict__" && self.has_open_attributes(instance.class)? {
            return self.change_dict(object, value);
        } else if self.heap.exception(object)?.is_some()
            && self.change_exception_field(object, name, value)?
        {
            return Ok(());
        }
        if !self.permits_attribute(instance.class, name)? {
            return Err(self.no_attribute(object, name));
        }
        self.change_entry(object, instance.attributes, name, value)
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
            Some(Object::Instance(_)) => {
                let set = self.heap.special(attribute, "__set__")?;
                let delete = self.heap.special(attribute, "__delete__")?;
                if set.is_none() && delete.is_none() {
                    return Ok(None);
                }
                (set.unwrap_or(Value::NONE), delete.unwrap_or(Value::NONE), vec![attribute, object])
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

    fn change_entry(
        &mut self,
        object: Value,
        table: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let name = self.heap.plain(name)?;
        match value {
            Some(value) => self.heap.insert(table, name, value).map(drop),
            None => self
                .heap
                .remove(table, name)?
                .map(drop)
                .ok_or_else(|| self.no_attribute(object, name)),
        }
    }

    #[cold]
    fn no_attribute(&self, object: Value, name: Value) -> Interrupt {
        let owner = match (object.unpack(), self.heap.class_name(object)) {
            (Unpacked::Module(module), _) => {
                format!("module '{}'", self.heap.program().module(module).name)
            }
            (_, Ok(class)) => format!("type object '{class}'"),
            _ => format!("'{}' object", self.heap.type_name(object)),
        };
        let name = self.heap.str(&name).unwrap_or_default();
        raise(Type::AttributeError, format!("{owner} has no attribute '{name}'"))
    }
}

fn getattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([object, name], [default]) = args.bind(["", ""], [""])?;
    let found = machine.find_attribute(object, name);
    match (found, default) {
        (Ok(found @ (Found::Value(_) | Found::Method { .. })), _) => {
            machine.resolve(found, object, name)
        }
        (found, None) => machine.resolve(found?, object, name),
        (Ok(Found::Missing), Some(default))
            if machine.heap.special(object, "__getattr__")?.is_none() =>
        {
            Ok(default)
        }
        (_, Some(default)) => machine.delegate("_getattr_or", &[object, name, default]),
    }
}

fn hasattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    match machine.find_attribute(object, name) {
        Ok(Found::Value(_) | Found::Method { .. }) => Ok(Value::TRUE),
        Ok(Found::Missing) if machine.heap.special(object, "__getattr__")?.is_none() => {
            Ok(Value::FALSE)
        }
        _ => machine.delegate("_hasattr", &[object, name]),
    }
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

/// Like `getattr`, but it does not fall back on `__getattr__`.
fn object_getattribute(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    match machine.find_attribute(object, name)? {
        Found::Missing => Err(machine.no_attribute(object, name)),
        found => machine.resolve(found, Value::NONE, name),
    }
}

fn object_setattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name, value] = args.exactly()?;
    machine.change_without_hook(object, name, Some(value)).map(|()| Value::NONE)
}

fn object_delattr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    machine.change_without_hook(object, name, None).map(|()| Value::NONE)
}

/// `_special(object, name)`: the bound special method of the object's class, or `None`.
fn special(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    let text = machine.heap.str(&name)?.to_owned();
    if let Some(method) = machine.heap.special(object, &text)? {
        return machine.bound(method, object);
    }
    if !exists_in_cpython(machine.heap.builtin_type_of(object)?, &text) {
        return Ok(Value::NONE);
    }
    let found = machine.builtin_attribute(object, &text)?;
    machine.resolve(found, object, name)
}

fn bind(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [attribute, receiver] = args.exactly()?;
    machine.bound(attribute, receiver)
}
