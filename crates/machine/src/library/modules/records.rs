//! What dataclasses and named tuples get from generated code in CPython. We have no `exec`, so one
//! method serves every class, and these natives do its work on each field from a description.

use std::borrow::Cow;

use smallvec::{SmallVec, smallvec};

use crate::bytecode::Origin;
use crate::error::{Result, fault, type_error};
use crate::heap::{Heap, Instance, Object};
use crate::interpreter::is_plainly_concrete;
use crate::interpreter::{missing_arguments, too_many_arguments};
use crate::library::shortcut::{Known, require};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// Each field takes a few lookups.
const FUEL_PER_FIELD: usize = 2;

pub const NATIVES: &[Native] = &[
    Native::function("records.bind", bind),
    Native::function("records.fill", fill),
    Native::function("records.store", store),
    Native::function("records.instance", instance),
    Native::function("records.values", values),
    Native::function("records.namespace", namespace),
    Native::function("records.identity", identity),
    Native::function("records.defines", defines),
    Native::function("records.calling_module", calling_module),
];

/// `bind(signature, args, kwargs)`: a tuple with a value for each field.
///
/// A signature is the function's name; the field of each positional parameter; a dict of the field
/// of each keyword; each field's default; and the marker that stands for having none. Under `None`, that dict
/// may have the function's `__kwdefaults__`, which then gives the defaults of the keyword-only fields.
fn bind(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let values = bound_values(&machine.heap, args.exactly()?)?;
    machine.heap.new_tuple(&values[..])
}

type Values = SmallVec<[Value; 8]>;

/// A call of the class of a named tuple or of a dataclass, if the program has no say in it. The names are those of
/// the last arguments.
pub fn construct(
    heap: &mut Heap,
    class: Value,
    arguments: &[Value],
    names: &[Value],
) -> Option<Value> {
    let Object::Class(defined) = heap.peek(class)? else { return None };
    require(!heap.has_finalizer(class))?;
    let attribute = |name| heap.inherited(class, name).ok();
    let (new, initializer) = (const { Value::name("__new__") }, const { Value::name("__init__") });
    let (positional, named) =
        arguments.split_at_checked(arguments.len().checked_sub(names.len())?)?;
    let keywords = names.iter().copied().zip(named.iter().copied());
    let Some(initializer) = attribute(initializer)? else {
        let own = attribute(const { Value::name("__plain_new__") })??;
        let &[own_new, count, ref signature @ ..] = heap.items(own).ok()? else { return None };
        require(defined.builtin == Type::Tuple && is_plainly_concrete(heap, defined))?;
        // With a value for each field, it does not matter whether the program has assigned other defaults.
        require(attribute(new)? == Some(own_new) && count == Value::count(arguments.len()))?;
        heap.pay(arguments.len() * FUEL_PER_FIELD)?;
        let fields = match names {
            [] => heap.new_tuple(arguments),
            _ => heap.new_tuple(&bound(heap, *signature.first()?, positional, keywords).ok()?[..]),
        };
        return heap.new_instance(class, fields.ok()?).ok();
    };
    let [signature, fields, marker, is_frozen, factories] = *plan_of(heap, initializer)?;
    require(defined.builtin == Type::Object && is_plainly_concrete(heap, defined))?;
    require(attribute(new)?.is_none())?;
    require(is_frozen == Value::TRUE || heap.lacks(class, const { Value::name("__setattr__") }))?;
    let values = bound(heap, signature, positional, keywords).ok()?;
    let mut entries = Vec::from_iter(heap.items(fields).ok()?.iter().copied().zip(values));
    for (at, (name, value)) in entries.iter_mut().enumerate() {
        require(!name.is_none() && heap.is_plain_field(class, *name).ok()?)?;
        if *value == marker {
            *value = super::shortcuts::empty(heap, *heap.items(factories).ok()?.get(at)?)?;
        }
    }
    heap.with_slots(class, entries)
}

/// What `_quick_initializer` in `dataclasses.py` was given, if it made this function.
fn plan_of(heap: &Heap, function: Value) -> Option<&[Value; 5]> {
    let [Object::Function(function), Object::Function(model)] =
        [heap.peek(function)?, heap.peek(heap.known(Known::QuickInitializer)?)?]
    else {
        return None;
    };
    require(function.routine == model.routine)?;
    function.cells.iter().find_map(|cell| {
        let Object::Cell(held) = heap.peek(*cell)? else { return None };
        let Object::Tuple(plan) = heap.peek(*held)? else { return None };
        plan.first_chunk()
    })
}

fn bound_values(heap: &Heap, [signature, positional, keywords]: [Value; 3]) -> Result<Values> {
    bound(heap, signature, heap.items(positional)?, heap.dict(keywords)?.iter())
}

fn bound(
    heap: &Heap,
    signature: Value,
    positional: &[Value],
    keywords: impl Iterator<Item = (Value, Value)>,
) -> Result<Values> {
    let &[name, by_position, by_keyword, defaults, required] = heap.items(signature)? else {
        return Err(fault("a bad signature"));
    };
    let error =
        |problem: &str| type_error(format!("{}() {problem}", heap.str(&name).unwrap_or("")));
    let by_position = heap.items(by_position)?;
    let (defaults, by_keyword) = (heap.items(defaults)?, heap.dict(by_keyword)?);
    let default = |field: &Value| defaults.get(field.as_int()? as usize).copied();
    if positional.len() > by_position.len() {
        heap.charge(by_position.len())?;
        let optional = by_position.iter().filter(|it| default(it) != Some(required)).count();
        return Err(error(&too_many_arguments(
            by_position.len() + 1,
            optional,
            positional.len() + 1,
        )));
    }
    heap.charge((defaults.len() + positional.len()) * FUEL_PER_FIELD)?;
    let mut values: Values = smallvec![Value::UNBOUND; defaults.len()];
    for (field, value) in by_position.iter().zip(positional) {
        *slot(&mut values, *field)? = *value;
    }
    for (keyword, value) in keywords {
        let problem = match heap.lookup(by_keyword, keyword)? {
            None => "got an unexpected keyword argument",
            Some(field) if std::mem::replace(slot(&mut values, field)?, value).is_unbound() => {
                continue;
            }
            Some(_) => "got multiple values for argument",
        };
        return Err(error(&format!("{problem} '{}'", heap.str(&keyword)?)));
    }
    let mut defaults = Cow::Borrowed(defaults);
    if let Some(current) = heap.lookup_bits(by_keyword, Value::NONE) {
        heap.charge(by_keyword.len())?;
        let current = heap.dict(heap.plain(current)?)?;
        for (keyword, field) in by_keyword.iter().filter(|(keyword, _)| !keyword.is_none()) {
            if by_position.binary_search_by_key(&field.as_int(), |it| it.as_int()).is_err() {
                *slot(defaults.to_mut(), field)? =
                    heap.lookup(current, keyword)?.unwrap_or(required);
            }
        }
    }
    for (value, default) in values.iter_mut().zip(&*defaults) {
        *value = if value.is_unbound() && *default != required { *default } else { *value };
    }
    if values.iter().any(|value| value.is_unbound()) {
        heap.charge(by_keyword.len() * (1 + by_position.len() / 8))?;
        let is_missing = |field: Value| {
            field.as_int().and_then(|it| values.get(it as usize)).is_some_and(|it| it.is_unbound())
        };
        let has_positional = by_position.iter().any(|field| is_missing(*field));
        let is_listed = |field| is_missing(field) && by_position.contains(&field) == has_positional;
        let names = Vec::from_iter(by_keyword.iter().filter(|it| is_listed(it.1)).map(|it| it.0));
        let names = names.iter().map(|name| heap.str(name).unwrap_or(""));
        let kind = if has_positional { "positional" } else { "keyword-only" };
        return Err(error(&missing_arguments(kind, names)));
    }
    Ok(values)
}

/// `fill(object, (signature, names, marker, is_frozen), args, kwargs)` is `bind` and `store` in one,
/// for the usual case. If any field needs the program, it sets none and returns `False`.
fn fill(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, plan, positional, keywords] = args.exactly()?;
    let heap = &mut machine.heap;
    let &[signature, names, marker, is_frozen, ..] = heap.items(plan)? else {
        return Err(fault("a bad plan"));
    };
    let Some(instance) = unwatched(heap, object, is_frozen)? else { return Ok(Value::FALSE) };
    let values = bound_values(heap, [signature, positional, keywords])?;
    let names = Values::from_slice(heap.items(names)?);
    heap.charge(names.len() * FUEL_PER_FIELD)?;
    for (name, value) in names.iter().zip(&values) {
        if name.is_none() || *value == marker || !heap.is_plain_field(instance.class, *name)? {
            return Ok(Value::FALSE);
        }
    }
    for (name, value) in names.into_iter().zip(values) {
        heap.insert(instance.attributes, name, value)?;
    }
    Ok(Value::TRUE)
}

/// `instance(class, attributes)`: a new instance that takes the dict for its slots. Setting them one at a time is slow.
fn instance(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class, attributes] = args.exactly()?;
    let is_plain = machine.heap.builtin_ancestor(class)? == Type::Object;
    if !is_plain || !matches!(machine.heap.object(attributes)?, Some(Object::Dict(_))) {
        return Err(args.error("needs a plain class and a dict"));
    }
    machine.heap.allocate(Object::Instance(Instance { class, attributes, payload: Value::UNBOUND }))
}

/// The instance, unless its class would see its attributes being set.
fn unwatched(heap: &Heap, object: Value, is_frozen: Value) -> Result<Option<Instance>> {
    let is_watched = is_frozen != Value::TRUE && heap.special(object, "__setattr__")?.is_some();
    Ok(heap.instance(object)?.copied().filter(|_| !is_watched))
}

fn slot(values: &mut [Value], field: Value) -> Result<&mut Value> {
    let slot = field.as_int().and_then(|field| values.get_mut(field as usize));
    slot.ok_or_else(|| fault("a signature names a field that it lacks"))
}

/// `store(object, names, values, first, marker, is_frozen)` sets attributes in order, from `first`,
/// except those named `None`. It returns the index of the first that needs the program, because
/// its value is the marker or because the class would see it set; or `None` if it set them all.
fn store(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, names, values, first, marker, is_frozen] = args.exactly()?;
    let heap = &mut machine.heap;
    let instance = unwatched(heap, object, is_frozen)?;
    let count = heap.items(names)?.len().min(heap.items(values)?.len());
    for field in first.as_int().unwrap_or(0) as usize..count {
        heap.charge(FUEL_PER_FIELD)?;
        let (name, value) = (heap.items(names)?[field], heap.items(values)?[field]);
        match instance {
            _ if name.is_none() => {}
            Some(instance) if value != marker && heap.is_plain_field(instance.class, name)? => {
                heap.insert(instance.attributes, name, value)?;
            }
            _ => return Ok(Value::count(field)),
        }
    }
    Ok(Value::NONE)
}

/// `values(object, names)`: a tuple of these attributes, or `None` unless all are the object's own.
fn values(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    values_of(&mut machine.heap, args.exactly()?)
}

/// Its shortcut.
pub fn own_values(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    values_of(heap, args.try_into().ok()?).ok()
}

fn values_of(heap: &mut Heap, [object, names]: [Value; 2]) -> Result<Value> {
    let Some(instance) = heap.instance(object)? else { return Ok(Value::NONE) };
    let (names, attributes) = (heap.items(names)?, heap.dict(instance.attributes)?);
    heap.charge(names.len() * FUEL_PER_FIELD)?;
    let mut values = SmallVec::with_capacity(names.len());
    for name in names {
        match heap.lookup(attributes, *name)? {
            Some(value) if heap.is_plain_field(instance.class, *name)? => values.push(value),
            _ => return Ok(Value::NONE),
        }
    }
    heap.allocate(Object::Tuple(values))
}

/// `namespace(value)`: a new dict of the attributes that a class, instance or function itself holds.
fn namespace(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    let heap = &mut machine.heap;
    let table = match heap.object(value)? {
        Some(Object::Class(_)) => Some(value),
        Some(Object::Instance(instance)) => heap.instance_dict(instance)?,
        Some(Object::Function(function)) if !function.attributes.is_none() => {
            heap.lookup_str(heap.dict(function.attributes)?, "__dict__")?
        }
        _ => None,
    };
    let Some(table) = table else { return heap.new_dict() };
    let namespace = heap.allocate(Object::Dict(heap.dict(table)?.clone()))?;
    heap.remove(namespace, const { Value::name("<implicit>") })?;
    Ok(namespace)
}

/// `identity(value)`: a key that equals only another made from the same object, in place of `id`.
/// A bound method is such a key, and unlike a number it stays right when the object is shipped.
fn identity(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    let function = crate::library::builtin("records.identity").unwrap_or(Value::NONE);
    machine.heap.allocate(Object::Method { function, receiver })
}

/// The name of the program's module that called the library, for a new class's `__module__`.
fn calling_module(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [] = args.exactly()?;
    machine.heap.charge_bytes(machine.frames.len())?;
    let program = machine.heap.program();
    let mut modules = machine.frames.iter().map(|frame| program.routine(frame.routine).module);
    match modules.rfind(|module| program.module(*module).origin != Origin::Library) {
        Some(module) => machine.name_of_module(module),
        None => machine.name_of_module(program.routine(machine.frame().routine).module),
    }
}

/// `defines(value, name)`: whether the value's class has this attribute from other than a built-in.
fn defines(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value, name] = args.exactly()?;
    Ok(Value::bool(machine.heap.special(value, machine.heap.str(&name)?)?.is_some()))
}
