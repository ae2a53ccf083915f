//! Reading attributes, by Python's rules for descriptors. `assign` sets and deletes them.

use super::inheritance::is_data;
use super::members::{lacks_hash, native_member};
use crate::cpython::{self, exists_in_cpython};
use crate::error::{Interrupt, Result, raise, unsupported};
use crate::heap::{Access, Class, Instance, Object, Storage, View};
use crate::library::{Args, Native, NativeKind, packed, slot};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[
    Native::function("getattr", getattr),
    Native::function("hasattr", hasattr),
    Native::function("_special", special),
    Native::function("_bind", bind),
    Native::method("object.__getattribute__", object_getattribute),
];

const ABSTRACT_MARK: &str = "__isabstractmethod__";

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
        if let Some(class) = self.heap.overriding_class(object)?
            && self.heap.access(class, const { Value::name("__class__") }) == Access::Intercepted
            && let Some(method) = self.heap.class_attribute(class, "__getattribute__")?
            && !self.is_private_state(name)
        {
            self.heap.str(&name)?;
            let (function, arguments) = self.method_call(method, object, &[name])?;
            return Ok(Found::Computed { function, arguments });
        }
        self.find_without_hook(object, name)
    }

    /// What `object.__getattribute__` finds, or `type.__getattribute__` for a class.
    #[inline(always)]
    fn find_without_hook(&mut self, object: Value, name: Value) -> Result<Found> {
        if let Some(native) = super::common::of_builtin_class(object, name) {
            return Ok(Found::Value(native));
        }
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
            View::Module(module) => self.module_attribute(module, name),
            View::Other(&Object::Super { class, receiver }) => {
                self.super_attribute(class, receiver, name)
            }
            View::Other(
                Object::Property { .. } | Object::StaticMethod(_) | Object::ClassMethod(_),
            ) if name == ABSTRACT_MARK => {
                Ok(self.wrapped_attribute(object, name, false)?.unwrap_or(Found::Missing))
            }
            // A method has the attributes of whatever it calls.
            View::Other(&Object::Method { function, .. })
                if self.heap.instance(function)?.is_some()
                    && (name == "__doc__" || !exists_in_cpython(Type::Method, name)) =>
            {
                Ok(Found::Computed {
                    function: self.helper("_getattr")?,
                    arguments: vec![function, key],
                })
            }
            _ => match self.intrinsic_attribute(object, name)? {
                Some(value) => Ok(Found::Value(value)),
                None => self.builtin_attribute(object, name),
            },
        }
    }

    /// An attribute that a property, static method or class method has from the functions that it wraps. It
    /// may be the payload of a subclass's instance, and that class may define the name too.
    fn wrapped_attribute(
        &mut self,
        descriptor: Value,
        name: &str,
        is_overridden: bool,
    ) -> Result<Option<Found>> {
        let arguments = match self.heap.object(descriptor)? {
            Some(&(Object::StaticMethod(inner) | Object::ClassMethod(inner))) => vec![inner],
            Some(&Object::Property { get, set, delete }) => vec![get, set, delete],
            _ => return Ok(None),
        };
        Ok(match name {
            // CPython copies some of the function's attributes into the instance.
            "__doc__" | "__module__" | "__dict__" => {
                return Err(unsupported(format!("`{name}` of a subclass's descriptor")));
            }
            _ if is_overridden => None,
            ABSTRACT_MARK => Some(Found::Computed {
                function: self.helper("_wraps_abstract_method")?,
                arguments,
            }),
            _ => self.intrinsic_attribute(descriptor, name)?.map(Found::Value),
        })
    }

    fn instance_attribute(
        &mut self,
        object: Value,
        instance: Instance,
        key: Value,
        name: &str,
    ) -> Result<Found> {
        if let Some(value) = packed::attribute(&self.heap, &instance, key) {
            return Ok(Found::Value(value));
        }
        let inherited = self.heap.inherited(instance.class, key)?;
        if self.heap.storage(instance.class, key)? == Storage::Slot {
            if instance.packed().is_some() {
                return packed::slot(&mut self.heap, &instance, key).map(Found::Value);
            }
            let own = self.heap.lookup_str(self.heap.dict(instance.attributes)?, name)?;
            return Ok(own.map_or(Found::Missing, Found::Value));
        }
        if let Some(attribute) = inherited
            && self.is_data_descriptor(attribute)?
        {
            if let Some(field) = super::common::tuple_field(&self.heap, attribute, instance.payload)
            {
                return Ok(Found::Value(field));
            }
            return self.bind(attribute, Some(object), instance.class);
        }
        if let Some(dict) = self.heap.instance_dict(&instance)?
            && let Some(own) = self.heap.lookup_str(self.heap.dict(dict)?, name)?
        {
            return Ok(Found::Value(own));
        }
        if !instance.payload.is_unbound()
            && let Some(found) =
                self.wrapped_attribute(instance.payload, name, inherited.is_some())?
        {
            return Ok(found);
        }
        match inherited {
            Some(attribute) => self.bind(attribute, Some(object), instance.class),
            None if name == "__dict__" && self.has_open_attributes(instance.class)? => {
                self.heap.instance_dict_or_new(&instance).map(Found::Value)
            }
            None if name == "__weakref__" && instance.class.as_object().is_some() => {
                // A package comes to it only by reading every attribute that `dir` lists.
                match self.program().module_of(self.frame().routine).is_own {
                    true => Err(unsupported("the attribute `__weakref__`")),
                    false => Ok(Found::Value(Value::NONE)),
                }
            }
            None => self.builtin_attribute(object, name),
        }
    }

    fn attribute_of_class(&mut self, class: Value, name: &str) -> Result<Found> {
        let metaclass = self.heap.class_of(class)?;
        let of_metaclass = self.heap.class_attribute(metaclass, name)?;
        if let Some(attribute) = of_metaclass
            && self.is_data_descriptor(attribute)?
        {
            return self.bind(attribute, Some(class), metaclass);
        }
        if name == "__abstractmethods__" {
            let own = self.heap.class(class)?.map(|it| self.heap.lookup_str(&it.attributes, name));
            return Ok(own.transpose()?.flatten().map_or(Found::Missing, Found::Value));
        }
        if name == "__dict__" && self.heap.class(class)?.is_some() {
            let function = self.helper("_class_dict")?;
            return Ok(Found::Computed { function, arguments: vec![class] });
        }
        if name == "__weakref__" && self.heap.class(class)?.is_some() {
            let function = self.helper("_weakref_descriptor")?;
            return Ok(Found::Computed { function, arguments: vec![class] });
        }
        if name == "__dict__" && class.as_type().is_some() {
            let function = self.helper("_builtin_class_dict")?;
            return Ok(Found::Computed { function, arguments: vec![class] });
        }
        if name == "__annotations__" && class.as_type().is_some() {
            return Ok(Found::Missing);
        }
        // CPython does not inherit them: it gives the class an empty dict of its own.
        if name == "__annotations__"
            && let Some(defined) = self.heap.class(class)?
            && self.heap.lookup_str(&defined.attributes, name)?.is_none()
        {
            let empty = self.heap.new_dict()?;
            self.heap.insert(class, const { Value::name("__annotations__") }, empty)?;
            return Ok(Found::Value(empty));
        }
        if let Some(value) = self.class_intrinsic(class, name)? {
            return Ok(Found::Value(value));
        }
        if let Some(attribute) = self.heap.class_attribute(class, name)? {
            return self.bind(attribute, None, class);
        }
        match (self.native_of_class(class, self.heap.builtin_ancestor(class)?, name)?, of_metaclass)
        {
            (Found::Missing, Some(attribute)) => self.bind(attribute, Some(class), metaclass),
            (Found::Missing, None) => self.builtin_attribute(class, name),
            (found, _) => Ok(found),
        }
    }

    /// What `class` gets from one of its built-in ancestors.
    fn native_of_class(&mut self, class: Value, builtin: Type, name: &str) -> Result<Found> {
        // Programs rely on `int.__str__ is object.__str__`.
        let is_inherited =
            name.starts_with("__") && is_data(builtin) && !cpython::defines(builtin, name);
        let builtin = if is_inherited { Type::Object } else { builtin };
        if lacks_hash(builtin, name) {
            return Ok(Found::Value(Value::NONE));
        }
        if let Some(found) =
            self.stand_in_for_rare_method(class.as_type().is_some(), builtin, name)?
        {
            return Ok(found);
        }
        let Some(native) = native_member(builtin, name)? else { return Ok(Found::Missing) };
        match super::slots::of_object_itself(builtin, name).or_else(|| slot(builtin, native)) {
            Some(own) => Ok(Found::Value(Value::native(own))),
            None => self.unbound_member(native, class),
        }
    }

    fn super_attribute(&mut self, class: Value, receiver: Value, name: &str) -> Result<Found> {
        let owner = self.class_for_super(class, receiver)?;
        match name {
            "__thisclass__" => return Ok(Found::Value(class)),
            "__self__" => return Ok(Found::Value(receiver)),
            "__self_class__" => return Ok(Found::Value(owner)),
            "__class__" => return Ok(Found::Value(Value::builtin_type(Type::Super))),
            _ => {}
        }
        let instance = Some(receiver).filter(|_| owner != receiver);
        let (found, builtin) = self.search_after(owner, class, name)?;
        if let Some(attribute) = found {
            return self.bind(attribute, instance, owner);
        }
        if class.as_type() == Some(Type::Object) {
            return Ok(Found::Missing);
        }
        if instance.is_some() && builtin == self.heap.builtin_ancestor(owner)? {
            return self.builtin_attribute(receiver, name);
        }
        match self.native_of_class(owner, builtin, name)? {
            Found::Value(native) => self.bind(native, instance, owner),
            found => Ok(found),
        }
    }

    /// Searches the ancestors of `owner` that come after `class`. Also gives the built-in class to fall back on.
    fn search_after(
        &self,
        owner: Value,
        class: Value,
        name: &str,
    ) -> Result<(Option<Value>, Type)> {
        // Along a chain of single bases, the cache has the answer.
        if let (Some(Class { lineage: None, builtin, .. }), Some(defined)) =
            (self.heap.class(owner)?, self.heap.class(class)?)
        {
            return Ok((self.heap.class_attribute(defined.base, name)?, *builtin));
        }
        let mut builtin = self.heap.builtin_ancestor(owner)?;
        let mut rest = self.heap.ancestors(owner);
        for ancestor in rest.by_ref() {
            let (passed, _) = ancestor?;
            if passed.as_type().is_some_and(|it| it.base() == Some(Type::Object)) {
                builtin = Type::Object;
            }
            if passed == class {
                break;
            }
        }
        Ok((self.heap.search_ancestors(rest, name)?, builtin))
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
        let descriptor = self.heap.plain(attribute)?;
        Ok(match (self.heap.view(&descriptor)?, instance) {
            (View::Other(Object::StaticMethod(function)), _) => Found::Value(*function),
            (View::Other(&Object::ClassMethod(inner)), _) => {
                match self.heap.object(self.heap.plain(inner)?)? {
                    // What it wraps may be a descriptor too, which sees the class as its instance.
                    Some(Object::Property { .. }) => self.bind(inner, Some(class), class)?,
                    _ if self.heap.special(inner, "__get__")?.is_some() => {
                        self.bind(inner, Some(class), class)?
                    }
                    _ => method(inner, class),
                }
            }
            (View::Other(Object::Function(function)), Some(receiver))
                if self.heap.program().binds_as_method(function.routine) =>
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
            Some(Object::Instance(it))
                if matches!(self.heap.object(it.payload)?, Some(Object::Property { .. })) =>
            {
                true
            }
            Some(Object::Instance(_)) => has("__get__")? && (has("__set__")? || has("__delete__")?),
            _ => false,
        })
    }

    #[cold]
    pub(super) fn no_attribute(&self, object: Value, name: Value) -> Interrupt {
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
        // Only to ask for a method that we lack does no harm.
        Err(_)
            if object.as_type().is_some_and(|it| {
                machine
                    .heap
                    .str(&name)
                    .is_ok_and(|name| exists_in_cpython(it, name) && name != "__abstractmethods__")
            }) =>
        {
            Ok(Value::TRUE)
        }
        _ => machine.delegate("_hasattr", &[object, name]),
    }
}

/// Like `getattr`, but it does not fall back on `__getattr__`.
fn object_getattribute(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, name] = args.exactly()?;
    match machine.find_without_hook(object, name)? {
        Found::Missing => Err(machine.no_attribute(object, name)),
        found => machine.resolve(found, Value::NONE, name),
    }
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
