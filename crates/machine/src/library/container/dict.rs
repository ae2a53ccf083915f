//! Dicts and their views.

use super::advance::next_native;
use super::custom_keys::Located;
use super::iterate::{native_iterator, plain_iterable};
use crate::bytecode::BinaryOp;
use crate::error::{Result, key_error, raise};
use crate::heap::{Dict, DictPart, Heap, Identity, Object, View};
use crate::library::modules::collections::unless_overridden;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

const FUEL_PER_MERGED_ENTRY: usize = 2;

/// A view of keys has no hash, so that field of its identity is free to say this. It lasts through images and messages.
const OF_SUBCLASS: Identity = Identity { id: 0, hash: 1 };

pub const NATIVES: &[Native] = &[
    Native::constructor("dict()", dict),
    Native::method("dict.__init__", update_method),
    Native::method("dict.clear", clear),
    Native::method("dict.copy", copy),
    Native::static_method("dict.fromkeys", from_keys),
    Native::method("dict.get", get),
    Native::method("dict.items", |machine, args| view(machine, args, DictPart::Items)),
    Native::method("dict.keys", |machine, args| view(machine, args, DictPart::Keys)),
    Native::method("dict.pop", pop),
    Native::method("dict.popitem", pop_item),
    Native::method("dict.setdefault", set_default),
    Native::method("dict.update", update_method),
    Native::method("dict.values", |machine, args| view(machine, args, DictPart::Values)),
    Native::method("dict_items.isdisjoint", view_is_disjoint),
    Native::method("dict_keys.isdisjoint", view_is_disjoint),
];

/// The entries of a dict or a set, in a table of their own.
pub fn copy_of_table(heap: &Heap, table: Value) -> Result<Dict> {
    let table = heap.dict(table)?;
    if table.slots().is_some() {
        return heap.copy_of_slots(table);
    }
    heap.reserve(table.size_bytes())?;
    heap.charge_for_index(table)?;
    if table.len() == table.entries().len() {
        return Ok(table.clone());
    }
    heap.charge_bytes(table.size_bytes())?;
    Ok(table.select(table.positions()))
}

/// May ask.
pub fn union(machine: &mut Machine, left: Value, right: Value) -> Result<Value> {
    if machine.have_custom_keys(left, right)? {
        return machine.ask("_dict_union", &[left, right]);
    }
    let heap = &mut machine.heap;
    let union = heap.allocate(Object::Dict(copy_of_table(heap, left)?))?;
    merge(heap, union, right)?;
    Ok(union)
}

fn merge(heap: &mut Heap, target: Value, source: Value) -> Result<()> {
    if heap.dict(target)?.is_empty() {
        let copy = copy_of_table(heap, source)?;
        heap.grow(copy.size_bytes())?;
        *heap.dict_mut(target)? = copy;
        return Ok(());
    }
    heap.check_keys_unchanged(heap.dict(source)?)?;
    let mut position = 0;
    while let Some(&(key, value)) = heap.dict(source)?.entries().get(position) {
        heap.charge(FUEL_PER_MERGED_ENTRY)?;
        if !key.is_unbound() {
            heap.insert(target, key, value)?;
        }
        position += 1;
    }
    Ok(())
}

/// Adds a mapping's entries or an iterable's pairs, then the keywords, and gives `result`. May
/// delegate.
pub fn update(
    machine: &mut Machine,
    target: Value,
    source: Value,
    keywords: &[(Value, Value)],
    result: Value,
) -> Result<Value> {
    if !machine.heap.copy_into_empty(target, source)?
        && let Some((twin, rest)) = update_natively(machine, target, source)?
    {
        machine.heap.charge(keywords.len())?;
        let named = machine.dict_of(keywords)?;
        return machine.delegate(twin, &[target, rest, named, result]);
    }
    add_keywords(machine, target, keywords, result)
}

/// If some of the work needs the program, gives the twin that does it and what is left for it.
fn update_natively(
    machine: &mut Machine,
    target: Value,
    source: Value,
) -> Result<Option<(&'static str, Value)>> {
    let source = unless_overridden(&machine.heap, source)?;
    if let Some(plain) = plain_iterable(&machine.heap, source)?
        && let View::Dict(_) = machine.heap.view(&plain)?
    {
        if !machine.heap.dict(target)?.is_empty() && machine.have_custom_keys(target, plain)? {
            return Ok(Some(("_dict_update_from_dict", plain)));
        }
        return merge(&mut machine.heap, target, plain).map(|()| None);
    }
    if machine.heap.may_override(source)? {
        return Ok(Some(("_dict_update_from_instance", source)));
    }
    let Some(iterator) = native_iterator(machine, source)? else {
        return Ok(Some(("_dict_update_from_pairs", source)));
    };
    let heap = &mut machine.heap;
    while let Some(pair) = next_native(heap, iterator)? {
        let is_done = match heap.view(&pair)? {
            View::Tuple(&[key, value]) | View::List(&[key, value]) => {
                heap.try_insert(target, key, value)?
            }
            _ => false,
        };
        if !is_done {
            return Ok(Some(("_dict_update_resume", heap.new_tuple([pair, iterator])?)));
        }
    }
    Ok(None)
}

/// Gives `result`. May delegate.
fn add_keywords(
    machine: &mut Machine,
    target: Value,
    keywords: &[(Value, Value)],
    result: Value,
) -> Result<Value> {
    machine.heap.charge(keywords.len())?;
    for (at, &(key, value)) in keywords.iter().enumerate() {
        if !machine.heap.try_insert(target, key, value)? {
            let rest = machine.dict_of(&keywords[at..])?;
            return machine
                .delegate("_dict_update_from_dict", &[target, rest, Value::NONE, result]);
        }
    }
    Ok(result)
}

/// A set operator with a view on one side, and any iterable on the other. Asks.
pub fn view_operator(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    let twin = match op {
        BinaryOp::Or => "_view_union",
        BinaryOp::And => "_view_intersection",
        BinaryOp::Subtract => "_view_difference",
        BinaryOp::Xor => "_view_symmetric_difference",
        _ => return Ok(None),
    };
    // CPython makes a set of the keys as it would of their dict, unless that is of a subclass.
    let identity = left.as_object().and_then(|id| machine.heap.known_identity(id));
    let is_as_dict = op != BinaryOp::And && identity.is_none_or(|it| it.hash != OF_SUBCLASS.hash);
    let left = match machine.heap.object(left)? {
        Some(&Object::DictView { dict, part: DictPart::Keys }) if is_as_dict => dict,
        _ => left,
    };
    machine.ask(twin, &[left, right]).map(Some)
}

fn dict(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let dict = machine.heap.new_dict()?;
    match *args.positional {
        [] => add_keywords(machine, dict, args.keywords, dict),
        [source] => update(machine, dict, source, args.keywords, dict),
        _ => Err(args.error("takes at most one positional argument")),
    }
}

fn update_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    match *args.positional {
        [dict] => add_keywords(machine, dict, args.keywords, Value::NONE),
        [dict, source] => update(machine, dict, source, args.keywords, Value::NONE),
        _ => Err(args.error("takes at most one positional argument")),
    }
}

fn clear(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table] = args.exactly()?;
    *machine.heap.dict_mut(table)? = Dict::default();
    Ok(Value::NONE)
}

fn copy(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dict] = args.exactly()?;
    machine.heap.allocate(Object::Dict(copy_of_table(&machine.heap, dict)?))
}

fn from_keys(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([keys], [value]) = args.bind([""], [""])?;
    let value = value.unwrap_or(Value::NONE);
    let Some(iterator) = native_iterator(machine, keys)? else {
        return machine.delegate("_dict_from_keys", &[keys, value]);
    };
    let dict = machine.heap.new_dict()?;
    while let Some(key) = next_native(&mut machine.heap, iterator)? {
        if !machine.heap.try_insert(dict, key, value)? {
            return machine.delegate("_dict_from_keys_resume", &[dict, key, iterator, value]);
        }
    }
    Ok(dict)
}

/// The receiver, a key, and a default that is `None` if it is left out.
#[inline]
fn key_and_default(args: Args<'_>) -> Result<[Value; 3]> {
    match *args.any_number()? {
        [dict, key] => Ok([dict, key, Value::NONE]),
        _ => args.exactly(),
    }
}

fn get(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dict, key, default] = key_and_default(args)?;
    Ok(machine.lookup_key(dict, key)?.unwrap_or(default))
}

fn set_default(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dict, key, default] = key_and_default(args)?;
    let error = match machine.heap.lookup(machine.heap.dict(dict)?, key) {
        Ok(Some(value)) => return Ok(value),
        Ok(None) => return machine.heap.insert(dict, key, default).map(|_| default),
        Err(error) => error,
    };
    match machine.locate(error, dict, key, Value::NONE)? {
        Located::At(position) => Ok(machine.heap.dict(dict)?.entries()[position].1),
        Located::Absent { hash } => {
            machine.heap.add_located(dict, key, default, hash).map(|()| default)
        }
    }
}

fn pop(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([dict, key], [default]) = args.bind(["", ""], [""])?;
    // CPython does not hash the key for an empty dict, so an unhashable one passes.
    let is_empty = machine.heap.dict(dict)?.is_empty();
    let value = if is_empty { None } else { machine.remove_key(dict, key)? };
    value.or(default).ok_or_else(|| key_error(key))
}

fn pop_item(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dict] = args.exactly()?;
    let table = machine.heap.dict(dict)?;
    let last = if table.is_empty() { None } else { table.positions().next_back() };
    let Some(position) = last else {
        return Err(raise(Type::KeyError, "popitem(): dictionary is empty"));
    };
    let (key, value) = table.entries()[position];
    machine.heap.remove_at(dict, position)?;
    machine.heap.dict_mut(dict)?.drop_trailing_holes();
    machine.heap.new_tuple([key, value])
}

fn view(machine: &mut Machine, args: Args<'_>, part: DictPart) -> Result<Value> {
    let [dict] = args.exactly()?;
    machine.heap.allocate(Object::DictView { dict, part })
}

/// `dict.keys` of the dict inside an instance of a subclass.
pub fn keys_of_subclass(heap: &mut Heap, dict: Value) -> Result<Value> {
    let view = heap.allocate(Object::DictView { dict, part: DictPart::Keys })?;
    heap.identities.get_mut().of_objects.extend(view.as_object().zip(Some(OF_SUBCLASS)));
    Ok(view)
}

fn view_is_disjoint(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    machine.delegate("_is_disjoint", &args.exactly::<2>()?)
}
