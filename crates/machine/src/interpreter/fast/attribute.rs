//! Attributes of instances and of modules, and methods of built-in values.

use super::call::Entry;
use super::{Sprint, bound, require};
use crate::heap::{Access, BYTES_PER_FUEL, Dict, Heap, Instance, Object, Storage};
use crate::interpreter::call::binds_as_method;
use crate::interpreter::common;
use crate::library;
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
        match find_attribute(self.heap, object, name)? {
            Attribute::Value(value) => self.give(1, value),
            Attribute::Property(getter) => {
                let Object::Instance(instance) = self.heap.glance(object)? else { return None };
                require(self.heap.lacks(instance.class, const { Value::name("__getattr__") }))?;
                let entry = Entry {
                    anchor_at: self.top - 1,
                    first: self.top,
                    receiver: Some(object),
                    keywords: 0,
                };
                self.enter(getter, entry, Role::Call)
            }
            Attribute::Method(function) => {
                self.make(1, |heap| heap.allocate(Object::Method { function, receiver: object }))
            }
        }
    }
}

#[inline(always)]
fn of_instance(heap: &Heap, instance: &Instance, name: Value) -> Option<Attribute> {
    if let Some(value) = library::packed::attribute(heap, instance, name) {
        return Some(Attribute::Value(value));
    }
    let own_in = |table| {
        let Object::Dict(attributes) = heap.peek(table)? else { return None };
        match name.is_short_str() {
            true => heap.lookup_short_name(attributes, name),
            false => by_long_name(heap, attributes, name),
        }
    };
    let (inherited, storage) = heap.inherited_and_storage(instance.class, name)?;
    let own = match storage {
        Storage::Dict => own_in(instance.attributes)?,
        Storage::Slot => return own_in(instance.attributes)?.map(Attribute::Value),
        Storage::BesideSlots => {
            heap.dict_beside_slots(instance).ok()?.map_or(Some(None), own_in)?
        }
    };
    let Some(inherited) = inherited else {
        return match own {
            Some(own) => Some(Attribute::Value(own)),
            None => of_payload(heap, instance, name).map(Attribute::Method),
        };
    };
    match (heap.peek(inherited), own) {
        (Some(Object::Property { get, .. }), _) => {
            let field = common::tuple_field(heap, inherited, instance.payload);
            Some(field.map_or(Attribute::Property(*get), Attribute::Value))
        }
        (Some(&Object::StaticMethod(inner)), None) => Some(Attribute::Value(inner)),
        (Some(Object::Instance(it)), own)
            if it.payload.is_unbound()
                && heap.lacks(it.class, const { Value::name("__get__") }) =>
        {
            Some(Attribute::Value(own.unwrap_or(inherited)))
        }
        // A default that is a member of an enum, or a `cached_property` that has been filled.
        (Some(Object::Instance(it)), Some(own)) if it.payload.as_object().is_none() => {
            let names = const { [Value::name("__set__"), Value::name("__delete__")] };
            names.iter().all(|name| heap.lacks(it.class, *name)).then_some(Attribute::Value(own))
        }
        (Some(Object::Function(function)), None) => {
            require(heap.program().binds_as_method(function.routine))?;
            Some(Attribute::Method(inherited))
        }
        (Some(Object::Function(_)), Some(own)) => Some(Attribute::Value(own)),
        (Some(Object::List(_) | Object::Tuple(_) | Object::Dict(_) | Object::Str { .. }), own) => {
            Some(Attribute::Value(own.unwrap_or(inherited)))
        }
        // The methods of a `deque`.
        (None, None) if matches!(inherited.unpack(), Unpacked::Native(it) if it.get().name.starts_with("object._deque")) => {
            Some(Attribute::Method(inherited))
        }
        (None, own) if inherited.is_immediate_data() => {
            Some(Attribute::Value(own.unwrap_or(inherited)))
        }
        _ => None,
    }
}

/// Declines a name that is so long that reading it costs fuel.
#[inline(never)]
fn by_long_name(heap: &Heap, attributes: &Dict, name: Value) -> Option<Option<Value>> {
    let Object::Str { text, .. } = heap.peek(name)? else { return None };
    require(text.len() < BYTES_PER_FUEL)?;
    match heap.lookup_bits(attributes, name) {
        None => heap.lookup_str(attributes, text).ok(),
        found => Some(found),
    }
}

/// Whether an instance of a plain class surely has no such attribute.
pub fn lacks_attribute(heap: &Heap, object: Value, name: Value) -> Option<()> {
    let Object::Instance(instance) = heap.glance(object)? else { return None };
    require(
        heap.class(instance.class).ok()??.builtin == Type::Object
            && !name.as_short_bytes()?.starts_with(b"__"),
    )?;
    require(heap.inherited_and_storage(instance.class, name)? == (None, Storage::Dict))?;
    require(heap.lacks(instance.class, const { Value::name("__getattr__") }))?;
    require(heap.lookup_short_name(heap.dict(instance.attributes).ok()?, name)?.is_none())
}

/// An attribute that is found without running or making anything. Most are an instance's own.
#[inline(always)]
pub fn plain_attribute(heap: &Heap, object: Value, name: Value) -> Option<Value> {
    if let Some(Object::Instance(instance)) = heap.glance(object)
        && let Some(Object::Dict(attributes)) = heap.peek(instance.attributes)
        && heap.access(instance.class, name) >= Access::Read
        && let Some(own) = heap.lookup_name(attributes, name)
    {
        return Some(own);
    }
    other_plain_attribute(heap, object, name)
}

#[inline(never)]
fn other_plain_attribute(heap: &Heap, object: Value, name: Value) -> Option<Value> {
    let Attribute::Value(value) = find_attribute(heap, object, name)? else { return None };
    Some(value)
}

fn of_payload(heap: &Heap, instance: &Instance, name: Value) -> Option<Value> {
    library::own_method(heap.builtin_ancestor(instance.class).ok()?, name).map(Value::native)
}

#[inline(always)]
fn of_class(heap: &Heap, class: Value, name: Value) -> Option<Attribute> {
    let is_ordinary = heap.is_free_key(name) && !heap.exact_str(&name)?.starts_with(b"__");
    require(is_ordinary || name == const { Value::name("__new__") })?;
    let found = heap.inherited(class, name).ok()??;
    match heap.peek(found) {
        Some(&Object::ClassMethod(inner)) => {
            matches!(heap.peek(inner)?, Object::Function(_)).then_some(Attribute::Method(inner))
        }
        Some(&Object::StaticMethod(inner)) => Some(Attribute::Value(inner)),
        Some(Object::Instance(it)) => {
            // A subclass of a descriptor has it as its payload.
            require(matches!(heap.peek(it.payload), None | Some(Object::Str { .. })))?;
            heap.lacks(it.class, const { Value::name("__get__") })
                .then_some(Attribute::Value(found))
        }
        Some(Object::Class(_) | Object::Moved) => None,
        _ => Some(Attribute::Value(found)),
    }
}

/// A method along a chain of single bases.
fn of_super(heap: &Heap, class: Value, receiver: Value, name: Value) -> Option<[Value; 2]> {
    let Object::Instance(instance) = heap.glance(receiver)? else { return None };
    require(heap.is_free_key(name) && heap.class(instance.class).ok()??.lineage.is_none())?;
    require(heap.is_subclass(instance.class, class).ok()?)?;
    let method = heap.inherited(heap.class(class).ok()??.base, name).ok()??;
    binds_as_method(heap, method).then_some([method, receiver])
}

fn of_module(heap: &Heap, module: Value, name: Value) -> Option<Value> {
    let Unpacked::Module(module) = module.unpack() else { return None };
    heap.module_global(module, name).and_then(bound)
}

/// Sets an attribute that the instance has already.
#[inline(always)]
pub(super) fn replace_attribute(
    heap: &mut Heap,
    object: Value,
    name: Value,
    value: Value,
) -> Option<()> {
    let Object::Instance(instance) = heap.glance(object)? else { return None };
    require(heap.access(instance.class, name) == Access::Write)?;
    heap.replace_by_bits(instance.attributes, name, value)
}

/// The two operands that `LoadMethod` leaves.
#[inline(never)]
pub fn method(heap: &Heap, object: Value, name: Value) -> Option<[Value; 2]> {
    let of_builtin = |class| Some([Value::native(library::own_method(class, name)?), object]);
    match heap.glance(object) {
        Some(Object::List(_)) => of_builtin(Type::List),
        Some(Object::Dict(_) | Object::Unread(_)) => of_builtin(Type::Dict),
        Some(Object::Str { .. }) => of_builtin(Type::Str),
        None if object.is_short_str() => of_builtin(Type::Str),
        Some(Object::Class(class)) if class.lineage.is_none() => {
            class_method(heap, object, name).or_else(|| other_method(heap, object, name))
        }
        _ => other_method(heap, object, name),
    }
}

#[inline(always)]
fn class_method(heap: &Heap, class: Value, name: Value) -> Option<[Value; 2]> {
    require(!name.as_short_bytes()?.starts_with(b"_"))?;
    let &Object::ClassMethod(inner) = heap.glance(heap.inherited(class, name).ok()??)? else {
        return None;
    };
    matches!(heap.peek(inner)?, Object::Function(_)).then_some([inner, class])
}

#[inline(never)]
fn other_method(heap: &Heap, object: Value, name: Value) -> Option<[Value; 2]> {
    if let Some(&Object::Super { class, receiver }) = heap.peek(object) {
        return of_super(heap, class, receiver, name);
    }
    match find_attribute(heap, object, name)? {
        Attribute::Method(function) => Some([function.by_words(), object]),
        Attribute::Value(value) => Some([value.by_words(), Value::UNBOUND]),
        Attribute::Property(_) => None,
    }
}

#[inline(always)]
fn find_attribute(heap: &Heap, object: Value, name: Value) -> Option<Attribute> {
    let class = match heap.peek(object) {
        Some(Object::Instance(instance)) => return of_instance(heap, instance, name),
        Some(Object::List(_)) => Type::List,
        Some(Object::Dict(_)) => Type::Dict,
        Some(Object::Set(_)) => Type::Set,
        Some(Object::Str { .. } | Object::StrPrefix { .. }) => Type::Str,
        Some(Object::Class(class)) => {
            require(
                class.metaclass().is_none_or(|it| heap.inherited_directly(it, name) == Some(None)),
            )?;
            return of_class(heap, object, name);
        }
        Some(Object::Tuple(_)) => Type::Tuple,
        Some(Object::Bytes(_)) => Type::Bytes,
        None if object.is_short_str() => Type::Str,
        None if object.as_type().is_some() => {
            return common::of_builtin_class(object, name).map(Attribute::Value);
        }
        _ => return of_module(heap, object, name).map(Attribute::Value),
    };
    Some(Attribute::Method(Value::native(library::own_method(class, name)?)))
}
