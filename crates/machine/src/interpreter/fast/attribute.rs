//! Attributes of instances and of modules, and methods of built-in values.

use super::call::Entry;
use super::{Sprint, bound, require};
use crate::heap::{BYTES_PER_FUEL, Dict, Heap, Instance, Object};
use crate::library;
use crate::program::Program;
use crate::stack::Role;
use crate::types::Type;
use crate::value::{Unpacked, Value};

/// What `object.name` is, where no descriptor of the program's has a say.
enum Attribute {
    Value(Value),
    /// To be bound to the object.
    Method(Value),
    /// The getter.
    Property(Value),
}

impl Sprint<'_> {
    #[inline(always)]
    pub(super) fn get_attribute(&mut self, name: Value) -> Option<()> {
        let object = self.peek(0)?;
        match self.find_attribute(object, name)? {
            Attribute::Value(value) => self.give(1, value),
            Attribute::Property(getter) => {
                let Object::Instance(instance) = self.heap.peek(object)? else { return None };
                require(self.heap.lacks(instance.class, const { Value::name("__getattr__") }))?;
                let entry =
                    Entry { anchor_at: self.top - 1, first: self.top, receiver: Some(object) };
                self.enter(getter, entry, Role::Call)
            }
            Attribute::Method(_) => None,
        }
    }

    #[inline(always)]
    pub(super) fn load_method(&mut self, name: Value) -> Option<()> {
        let object = self.peek(0)?;
        let pair = match self.find_attribute(object, name)? {
            Attribute::Method(function) => [function, object],
            Attribute::Value(value) => [value, Value::UNBOUND],
            Attribute::Property(_) => return None,
        };
        *self.stack.get_mut(self.top - 1..)?.first_chunk_mut()? = pair.map(Value::by_words);
        self.top += 1;
        self.finish(0)
    }

    #[inline(always)]
    fn find_attribute(&self, object: Value, name: Value) -> Option<Attribute> {
        let class = match self.heap.peek(object) {
            Some(Object::Instance(instance)) => {
                return of_instance(self.heap, self.program, instance, name);
            }
            Some(Object::List(_)) => Type::List,
            Some(Object::Dict(_)) => Type::Dict,
            Some(Object::Set(_)) => Type::Set,
            Some(Object::Str { .. } | Object::StrPrefix { .. }) => Type::Str,
            None if object.is_short_str() => Type::Str,
            _ => return of_module(self.program, object, name).map(Attribute::Value),
        };
        Some(Attribute::Method(Value::native(library::own_method(class, name)?)))
    }

    #[inline(always)]
    pub(super) fn set_attribute(&mut self, name: Value) -> Option<()> {
        let (value, object) = (self.peek(1)?, self.peek(0)?);
        let Object::Instance(instance) = self.heap.peek(object)? else { return None };
        require(takes_attribute(self.heap, instance, name))?;
        self.insert(2, instance.attributes, name, value)
    }
}

#[inline(always)]
fn of_instance(
    heap: &Heap,
    program: &Program,
    instance: &Instance,
    name: Value,
) -> Option<Attribute> {
    let Object::Dict(attributes) = heap.peek(instance.attributes)? else { return None };
    let own = match name.is_short_str() {
        true => heap.lookup_bits(attributes, name),
        false => by_long_name(heap, attributes, name)?,
    };
    let Some(inherited) = heap.inherited(instance.class, name).ok()? else {
        return match own {
            Some(own) => Some(Attribute::Value(own)),
            None => of_payload(heap, instance, name).map(Attribute::Method),
        };
    };
    match (heap.peek(inherited), own) {
        (Some(Object::Property { get, .. }), _) => Some(Attribute::Property(*get)),
        (Some(Object::Function(function)), None) => {
            require(!program.is_builtin_routine(function.routine))?;
            Some(Attribute::Method(inherited))
        }
        (Some(Object::Function(_)), Some(own)) => Some(Attribute::Value(own)),
        (Some(Object::List(_) | Object::Tuple(_) | Object::Dict(_) | Object::Str { .. }), own) => {
            Some(Attribute::Value(own.unwrap_or(inherited)))
        }
        (None, own) if inherited.is_immediate_data() => {
            Some(Attribute::Value(own.unwrap_or(inherited)))
        }
        _ => None,
    }
}

/// Declines a name that is so long that reading it costs fuel.
#[inline(always)]
fn by_long_name(heap: &Heap, attributes: &Dict, name: Value) -> Option<Option<Value>> {
    let Object::Str { text, .. } = heap.peek(name)? else { return None };
    require(text.len() < BYTES_PER_FUEL)?;
    match heap.lookup_bits(attributes, name) {
        None => heap.lookup_str(attributes, text).ok(),
        found => Some(found),
    }
}

/// An instance's own attribute, whose name means nothing to its class.
#[inline(always)]
pub(super) fn own_attribute(heap: &Heap, object: Value, name: Value) -> Option<Value> {
    let Object::Instance(instance) = heap.peek(object)? else { return None };
    let Object::Dict(attributes) = heap.peek(instance.attributes)? else { return None };
    require(heap.is_free_key(name) && heap.lacks(instance.class, name))?;
    heap.lookup_bits(attributes, name)
}

fn of_payload(heap: &Heap, instance: &Instance, name: Value) -> Option<Value> {
    library::own_method(heap.builtin_ancestor(instance.class).ok()?, name).map(Value::native)
}

fn of_module(program: &Program, module: Value, name: Value) -> Option<Value> {
    let Unpacked::Module(module) = module.unpack() else { return None };
    program.global(module, name.as_short_str()?).and_then(bound)
}

/// Whether setting the attribute is just a change to the instance's own dict.
#[inline(always)]
fn takes_attribute(heap: &Heap, instance: &Instance, name: Value) -> bool {
    let is_plain = |inherited: Option<Value>| inherited.is_some_and(Value::is_immediate_data);
    instance.payload.is_unbound()
        && instance.class.as_object().is_some()
        && name != const { Value::name("__class__") }
        && name != const { Value::name("__dict__") }
        && heap.lacks(instance.class, const { Value::name("__setattr__") })
        && heap.lacks(instance.class, const { Value::name("__slots__") })
        && (heap.lacks(instance.class, name)
            || heap.inherited(instance.class, name).is_ok_and(is_plain))
}
