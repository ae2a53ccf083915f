//! Methods of lists, dicts and sets, and the prelude's helpers for displays, calls and `with`.

use super::builtins::only;
use crate::heap::{DictPart, Heap, Object, VALUE_BYTES, is_simple};
use crate::library::container::keys_of_subclass;
use crate::library::container::{builtin_iter, new_iterator, position};
use crate::library::shortcut::{Shortcuts, require};
use crate::types::Type;
use crate::value::Value;

/// Moving so many is no slower than the call itself.
const MOVED_ITEMS_MAX: usize = 64;

pub const TABLE: super::Table = &[
    ("enumerate()", |heap, args| {
        let (&[iterable] | &[iterable, _]) = args else { return None };
        let start = args.get(1).map_or(Some(0), |it| it.as_int())?;
        require(!heap.may_override(iterable).ok()?)?;
        let source = builtin_iter(heap, iterable).ok()??;
        new_iterator(heap, Type::Enumerate, source, Value::int(start), 0).ok()
    }),
    ("zip()", |heap, args| {
        let &[left, right] = args else { return None };
        require(!heap.may_override(left).ok()? && !heap.may_override(right).ok()?)?;
        let sources = [builtin_iter(heap, left).ok()??, builtin_iter(heap, right).ok()??];
        let sources = heap.new_tuple(sources).ok()?;
        new_iterator(heap, Type::Zip, sources, Value::FALSE, 0).ok()
    }),
    ("dict.get", |heap, args| {
        let (&[dict, key] | &[dict, key, _]) = args else { return None };
        let found = match heap.unread_field(dict, key) {
            Some(found) => found,
            None => heap.lookup(heap.dict(plain_dict(heap, dict)?).ok()?, key).ok()?,
        };
        Some(found.or(args.get(2).copied()).unwrap_or(Value::NONE))
    }),
    ("dict.setdefault", |heap, args| {
        let &[dict, key, default] = args else { return None };
        let dict = plain_dict(heap, dict)?;
        let found = heap.lookup(heap.dict(dict).ok()?, key).ok()?;
        found.or_else(|| heap.insert(dict, key, default).ok().and(Some(default)))
    }),
    ("dict.pop", |heap, args| {
        let (&[dict, key] | &[dict, key, _]) = args else { return None };
        heap.remove(plain_dict(heap, dict)?, key).ok()?.or(args.get(2).copied())
    }),
    ("dict.items", |heap, args| view(heap, args, DictPart::Items)),
    ("dict.keys", |heap, args| view(heap, args, DictPart::Keys)),
    ("dict.values", |heap, args| view(heap, args, DictPart::Values)),
    ("list.append", |heap, args| {
        let &[list, item] = args else { return None };
        require(matches!(heap.peek(list)?, Object::List(_)))?;
        heap.append_freely(list, item)
            .or_else(|| heap.append(list, item).ok())
            .and(Some(Value::NONE))
    }),
    ("list.pop", |heap, args| {
        let (&[list] | &[list, _]) = args else { return None };
        let Object::List(items) = heap.peek_mut(list)? else { return None };
        let at = position(args.get(1).map_or(Some(-1), |it| it.as_int())?, items.len())?;
        if items.len() == 1 {
            return crate::library::container::shorten(heap, list, Vec::pop).ok()?;
        }
        (items.len() - at <= MOVED_ITEMS_MAX).then(|| items.remove(at))
    }),
    ("set.add", |heap, args| {
        let &[set, member] = args else { return None };
        require(matches!(heap.peek(set)?, Object::Set(_)))?;
        heap.insert(set, member, Value::NONE).ok().and(Some(Value::NONE))
    }),
];

pub const PRELUDE_SHORTCUTS: Shortcuts = (
    "builtins",
    &[
        ("_extend", extend),
        ("_match_mapping", match_mapping),
        ("_match_sequence", |heap, args| {
            let &[subject, count, has_star] = args else { return None };
            require(matches!(heap.peek(subject)?, Object::List(_) | Object::Tuple(_)))?;
            let spare = (heap.items(subject).ok()?.len() as i64).checked_sub(count.as_int()?)?;
            Some(Value::bool(spare == 0 || spare > 0 && has_star == Value::TRUE))
        }),
        ("_merge", fill_empty_dict),
        ("_merge_keywords", fill_empty_dict),
        ("_needs_init", needs_no_init),
        ("_with_methods", with_methods),
    ],
);

/// A dict, or the one in an instance of a subclass.
#[inline(always)]
fn plain_dict(heap: &Heap, value: Value) -> Option<Value> {
    match heap.peek(value)? {
        Object::Dict(_) => Some(value),
        Object::Instance(it) => {
            matches!(heap.peek(it.payload)?, Object::Dict(_)).then_some(it.payload)
        }
        _ => None,
    }
}

fn view(heap: &mut Heap, args: &[Value], part: DictPart) -> Option<Value> {
    match plain_dict(heap, only(args)?)? {
        dict if part == DictPart::Keys && dict != args[0] => keys_of_subclass(heap, dict).ok(),
        dict => heap.allocate(Object::DictView { dict, part }).ok(),
    }
}

fn extend(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[list, more] = args else { return None };
    require(matches!(heap.peek(more)?, Object::List(_) | Object::Tuple(_)))?;
    heap.grow(heap.items(more).ok()?.len() * VALUE_BYTES).ok()?;
    let more = smallvec::SmallVec::<[Value; 8]>::from_slice(heap.items(more).ok()?);
    heap.list_mut(list).ok()?.extend_from_slice(&more);
    Some(list)
}

/// A dict against a few distinct keys, with no `**rest`.
fn match_mapping(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    const KEYS_MAX: usize = 8;
    let &[subject, keys, Value::FALSE] = args else { return None };
    let Object::Dict(dict) = heap.peek(subject)? else { return None };
    let keys = heap.items(keys).ok().filter(|it| it.len() <= KEYS_MAX)?;
    heap.pay(keys.len())?;
    let mut parts = Vec::with_capacity(keys.len());
    for (at, key) in keys.iter().enumerate() {
        require(is_simple(*key) && !keys[..at].contains(key))?;
        let Some(part) = heap.lookup(dict, *key).ok()? else { return Some(Value::NONE) };
        parts.push(part);
    }
    heap.new_list(parts).ok()
}

fn fill_empty_dict(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[target, source] = args else { return None };
    heap.copy_into_empty(target, source).ok()?.then_some(target)
}

fn with_methods(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let receiver = only(args)?;
    let class = heap.instance(receiver).ok()??.class;
    let mut bound = |name| {
        let function = heap.inherited(class, name).ok()??;
        require(crate::interpreter::binds_as_method(heap, function))?;
        heap.allocate(Object::Method { function, receiver }).ok()
    };
    let methods =
        [bound(const { Value::name("__enter__") })?, bound(const { Value::name("__exit__") })?];
    heap.new_tuple(methods).ok()
}

fn needs_no_init(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let class = heap.instance(*args.first()?).ok()??.class;
    let builtin = heap.class(class).ok()??.builtin;
    require(matches!(builtin, Type::Object | Type::Tuple | Type::Str | Type::Int | Type::Float))?;
    require(!heap.lacks(class, const { Value::name("__new__") }))?;
    heap.lacks(class, const { Value::name("__init__") }).then_some(Value::FALSE)
}
