//! Calls that need no frame: those that a shortcut answers, and the making of records.

use smallvec::SmallVec;

use crate::heap::{Function, Heap, Object};
use crate::interpreter::call::{binds_as_method, sole_constructor};
use crate::interpreter::price::NATIVE_CALL_FUEL;
use crate::library::modules::records::construct;
use crate::library::shortcut::require;
use crate::library::{self, modules};
use crate::program::Routine;
use crate::value::Value;

/// A call with more arguments or parameters goes by the general rules.
const VALUES_MAX: usize = 12;

type Values = SmallVec<[Value; VALUES_MAX]>;

#[inline(always)]
pub fn call(heap: &mut Heap, callee: Value, arguments: &[Value]) -> Option<Value> {
    if callee.as_object().is_some() {
        return call_object(heap, callee, arguments, &[]);
    }
    let native = callee.as_native().or_else(|| library::constructor(callee.as_type()?))?;
    let shortcut = native.shortcut()?;
    heap.pay(NATIVE_CALL_FUEL)?;
    shortcut(heap, arguments)
}

/// The same for a special method of the first argument.
#[inline]
pub fn call_special(heap: &mut Heap, name: Value, arguments: &[Value]) -> Option<Value> {
    let Object::Instance(instance) = heap.glance(*arguments.first()?)? else { return None };
    let method = heap.inherited(instance.class, name).ok()??;
    require(binds_as_method(heap, method))?;
    call_object(heap, method, arguments, &[])
}

#[inline(never)]
pub fn with_keywords(
    heap: &mut Heap,
    callee: Value,
    arguments: &[Value],
    names: Value,
) -> Option<Value> {
    let names = heap.items(names).ok()?;
    require(names.len() <= arguments.len() && arguments.len() < VALUES_MAX)?;
    call_object(heap, callee, arguments, &Values::from_slice(names))
}

#[inline(never)]
pub fn spread(heap: &mut Heap, callee: Value, positional: Value, keywords: Value) -> Option<Value> {
    let positional = heap.items(positional).ok()?;
    let named = if keywords.is_none() { &[] } else { heap.dict(keywords).ok()?.entries() };
    require(positional.len() + named.len() < VALUES_MAX)?;
    let mut arguments = Values::from_slice(positional);
    if named.is_empty() {
        return call(heap, callee, &arguments);
    }
    require(named.iter().all(|(name, _)| super::is_str(heap, *name)))?;
    arguments.extend(named.iter().map(|it| it.1));
    call_object(heap, callee, &arguments, &Values::from_iter(named.iter().map(|it| it.0)))
}

/// The names are those of the last arguments.
#[inline(never)]
fn call_object(
    heap: &mut Heap,
    callee: Value,
    arguments: &[Value],
    names: &[Value],
) -> Option<Value> {
    let Object::Function(function) = heap.glance(callee)? else {
        return call_indirectly(heap, callee, arguments, names);
    };
    let routine = heap.program().routine(function.routine);
    let shortcut = routine.shortcut?;
    heap.pay(NATIVE_CALL_FUEL)?;
    if names.is_empty() && arguments.len() == routine.plain_arity {
        return shortcut(heap, arguments);
    }
    let mut parameters = [Value::UNBOUND; VALUES_MAX];
    let (named, has_star) = (routine.keywords.len(), routine.code.parameters.has_star_args);
    let parameters = parameters.get_mut(..named + usize::from(has_star))?;
    bind(heap, (function, routine), arguments, names, &mut parameters[..named])?;
    if has_star {
        parameters[named] = heap.allocate(Object::Tuple(SmallVec::new())).ok()?;
    }
    shortcut(heap, parameters)
}

#[inline(never)]
fn call_indirectly(
    heap: &mut Heap,
    callee: Value,
    arguments: &[Value],
    names: &[Value],
) -> Option<Value> {
    let (function, first) = match *heap.peek(callee)? {
        Object::Method { function, receiver } => (function, receiver),
        Object::Class(_) => match sole_constructor(heap, callee) {
            Some(new) => (new, callee),
            None => return construct(heap, callee, arguments, names),
        },
        Object::Instance(it) if !heap.lacks(it.class, const { Value::name("__is_cache__") }) => {
            require(names.is_empty())?;
            return modules::cache_hit(heap, callee, arguments).ok()?;
        }
        Object::Instance(it) => {
            let method = heap.inherited(it.class, const { Value::name("__call__") }).ok()?;
            (method.filter(|it| binds_as_method(heap, *it))?, callee)
        }
        _ => return None,
    };
    match heap.peek(function) {
        Some(Object::Function(it)) => _ = heap.program().routine(it.routine).shortcut?,
        _ => require(function.as_native().is_some() && names.is_empty())?,
    }
    let mut all = [Value::UNBOUND; VALUES_MAX];
    let all = all.get_mut(..=arguments.len())?;
    all[0] = first;
    all[1..].iter_mut().zip(arguments).for_each(|(slot, value)| *slot = value.by_words());
    if names.is_empty() {
        call(heap, function, all)
    } else {
        call_object(heap, function, all, names)
    }
}

#[inline(always)]
fn bind(
    heap: &Heap,
    (function, routine): (&Function, &Routine),
    arguments: &[Value],
    names: &[Value],
    slots: &mut [Value],
) -> Option<()> {
    let parameters = routine.code.parameters;
    let (given, named) = arguments.split_at_checked(arguments.len().checked_sub(names.len())?)?;
    let positional = parameters.positional as usize;
    require(!parameters.has_star_keywords && given.len() <= positional)?;
    slots.iter_mut().zip(given).for_each(|(slot, value)| *slot = value.by_words());
    for (name, value) in names.iter().zip(named) {
        let slot = &mut slots[routine.keywords.iter().position(|it| it == name)?];
        require(std::mem::replace(slot, *value).is_unbound())?;
    }
    let defaults =
        if function.defaults.is_none() { &[] } else { heap.items(function.defaults).ok()? };
    for (at, slot) in slots.iter_mut().enumerate().skip(given.len()) {
        if slot.is_unbound() {
            *slot = match at < positional {
                true => defaults[(defaults.len() + at).checked_sub(positional)?],
                false => heap.lookup_bits(
                    heap.dict(function.keyword_defaults).ok()?,
                    routine.keywords[at],
                )?,
            };
        }
    }
    Some(())
}
