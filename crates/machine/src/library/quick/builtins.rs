//! Built-in functions, and the calls of built-in classes.

use crate::bytecode::Comparison;
use crate::heap::{Heap, Object, Range, VALUE_BYTES};
use crate::interpreter::{
    call_special, is_str, lacks_attribute, plain_attribute, plain_comparison, plain_truth,
    take_next,
};
use crate::library::container::{ID_FUEL, builtin_iter};
use crate::library::modules::length_of_deque;
use crate::library::number::math::FUNCTION_FUEL;
use crate::library::shortcut::require;
use crate::library::text::short_decimal;
use crate::types::Type;
use crate::value::Value;

pub const TABLE: super::Table = &[
    ("abs", |heap, args| match (only(args)?.as_int(), args[0].as_float()) {
        (Some(number), _) => number.checked_abs().map(Value::int),
        (_, Some(number)) => Some(Value::float(number.abs())),
        _ => call_special(heap, const { Value::name("__abs__") }, args),
    }),
    ("bool()", |heap, args| plain_truth(heap, only(args)?).map(Value::bool)),
    ("float()", float),
    ("getattr", |heap, args| match *args {
        [object, name, default] => attribute(heap, &args[..2])
            .or_else(|| lacks_attribute(heap, object, name).and(Some(default))),
        _ => attribute(heap, args),
    }),
    ("hash", |heap, args| {
        call_special(heap, const { Value::name("__hash__") }, &[only(args)?])
            .filter(|_| heap.packed(args[0]).is_some())
    }),
    ("list()", |heap, args| heap.new_list(copy_of_items(heap, args)?).ok()),
    ("tuple()", |heap, args| match heap.peek(only(args)?)? {
        Object::Tuple(_) => Some(args[0]),
        _ => heap.new_tuple(copy_of_items(heap, args)?).ok(),
    }),
    ("records.values", crate::library::modules::records::own_values),
    ("_drop", |heap, _| {
        heap.identities.get_mut().generators.all().is_empty().then_some(Value::NONE)
    }),
    ("_inherits", |heap, args| {
        heap.is_subclass(*args.first()?, only(&args[1..])?).ok().map(Value::bool)
    }),
    ("hasattr", |heap, args| {
        let &[object, name] = args else { return None };
        attribute(heap, args)
            .and(Some(Value::TRUE))
            .or_else(|| lacks_attribute(heap, object, name).and(Some(Value::FALSE)))
    }),
    ("id", |heap, args| {
        require(!heap.has_aliases())?;
        heap.pay(ID_FUEL).and_then(|()| heap.id_of(only(args)?).ok()).map(Value::int)
    }),
    ("int()", int),
    ("isinstance", is_instance),
    ("issubclass", |heap, args| {
        let &[class, ancestor] = args else { return None };
        require(
            ancestor.as_type().is_some()
                && (class.as_type().is_some() || heap.class(class).ok()?.is_some()),
        )?;
        heap.is_subclass(class, ancestor).ok().map(Value::bool)
    }),
    ("iter", |heap, args| {
        require(!heap.may_override(only(args)?).ok()?)?;
        builtin_iter(heap, args[0]).ok()?
    }),
    ("len", |heap, args| length(heap, only(args)?).map(Value::count)),
    ("math.sqrt", |heap, args| {
        heap.pay(FUNCTION_FUEL)?;
        Some(Value::float(only(args)?.as_float().filter(|it| *it >= 0.0)?.sqrt()))
    }),
    ("max", |heap, args| better(heap, args, Comparison::Greater)),
    ("min", |heap, args| better(heap, args, Comparison::Less)),
    ("next", |heap, args| {
        let (&[iterator] | &[iterator, _]) = args else { return None };
        heap.pay(1)?;
        take_next(heap, iterator)
            .or_else(|| call_special(heap, const { Value::name("__next__") }, &[iterator]))
    }),
    ("object.__new__", |heap, args| {
        let Object::Class(class) = heap.peek(only(args)?)? else { return None };
        require(!heap.has_finalizer(*args.first()?))?;
        require(class.builtin == Type::Object && class.metaclass().is_none())?;
        heap.new_instance(args[0], Value::UNBOUND).ok()
    }),
    ("ord", |_, args| match *only(args)?.as_short_bytes()? {
        [byte] => Some(Value::int(byte.into())),
        _ => None,
    }),
    ("range()", |heap, args| {
        let range = match args {
            [stop] => Range { start: 0, stop: stop.as_int()?, step: 1 },
            [start, stop] => Range { start: start.as_int()?, stop: stop.as_int()?, step: 1 },
            _ => return None,
        };
        heap.allocate(Object::Range(range)).ok()
    }),
    ("round", |heap, args| call_special(heap, const { Value::name("__round__") }, args)),
    ("str()", |heap, args| match only(args)? {
        text if is_str(heap, text) => Some(text),
        other => short_decimal(other)
            .or_else(|| call_special(heap, const { Value::name("__str__") }, args)),
    }),
    ("super()", |heap, args| {
        let &[class, receiver] = args else { return None };
        let (Object::Class(_), Object::Instance(it)) = (heap.peek(class)?, heap.peek(receiver)?)
        else {
            return None;
        };
        require(it.class == class || heap.is_subclass(it.class, class).ok()?)?;
        heap.allocate(Object::Super { class, receiver }).ok()
    }),
    ("type()", |heap, args| {
        require(!matches!(heap.peek(only(args)?), Some(Object::Iterator(_))))?;
        let class = heap.class_of(args[0]).ok()?;
        heap.lacks(class, const { Value::name("__stand_in__") }).then_some(class)
    }),
    ("_class_defines", |heap, args| {
        let &[class, name] = args else { return None };
        match heap.class(class).ok()? {
            Some(class) => Some(Value::bool(heap.find(&class.attributes, name).ok()?.is_some())),
            // No built-in class has a name with just one underscore before it.
            None => {
                matches!(name.as_short_bytes()?, [b'_', b'a'..=b'z', ..]).then_some(Value::FALSE)
            }
        }
    }),
    ("_class_of", |heap, args| heap.class_of(only(args)?).ok()),
    ("_plain", |heap, args| heap.plain(only(args)?).ok()),
    ("_slots_of", |heap, args| Some(heap.instance(only(args)?).ok()??.attributes)),
];

#[inline(always)]
pub(super) fn only(args: &[Value]) -> Option<Value> {
    if let [value] = args { Some(*value) } else { None }
}

fn copy_of_items(heap: &Heap, args: &[Value]) -> Option<Vec<Value>> {
    require(matches!(heap.peek(only(args)?)?, Object::List(_) | Object::Tuple(_)))?;
    let items = heap.items(args[0]).ok()?;
    heap.reserve(items.len() * VALUE_BYTES).ok().map(|()| items.to_vec())
}

fn attribute(heap: &Heap, args: &[Value]) -> Option<Value> {
    let &[object, name] = args else { return None };
    require(is_str(heap, name) && heap.is_free_key(name))?;
    plain_attribute(heap, object, name)
}

fn better(heap: &Heap, args: &[Value], beats: Comparison) -> Option<Value> {
    let [first, rest @ ..] = args else { return None };
    heap.pay(rest.len().checked_sub(1)?)?;
    let better =
        |best, it: &Value| Some(if plain_comparison(heap, beats, *it, best)? { *it } else { best });
    rest.iter().try_fold(*first, better)
}

fn int(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let value = only(args)?;
    if let Some(digits @ [_, ..]) = value.as_short_bytes() {
        let add = |sum, it: &u8| it.is_ascii_digit().then(|| sum * 10 + i64::from(it - b'0'));
        return digits.iter().try_fold(0, add).map(Value::int);
    }
    match (value.as_int(), value.as_float()) {
        (Some(_), _) => Some(value),
        (_, Some(number)) => (number.abs() < 1e18).then_some(Value::int(number as i64)),
        _ => call_special(heap, const { Value::name("__int__") }, args),
    }
}

fn float(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let value = only(args)?;
    if let Some(text) = value.as_short_str() {
        require(text.bytes().all(|it| it.is_ascii_digit() || it == b'.' || it == b'-'))?;
        heap.pay(FUNCTION_FUEL)?;
        return text.parse().ok().map(Value::float);
    }
    match value.as_int() {
        Some(number) => Some(Value::float(number as f64)),
        None => call_special(heap, const { Value::name("__float__") }, args),
    }
}

fn is_instance(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let [value, classes] = args else { return None };
    let own = heap.class_of(*value).ok()?;
    let candidates = match heap.peek(*classes) {
        Some(Object::Tuple(items)) => items,
        _ => std::slice::from_ref(classes),
    };
    heap.pay(candidates.len())?;
    for &class in candidates {
        let descends = match (own.as_type(), class.as_type()) {
            _ if own == class => true,
            (Some(own), Some(class)) => own.is_subtype_of(class),
            (_, None) if heap.class(class).ok()??.metaclass().is_some() => {
                require(candidates.len() == 1)?;
                return crate::library::modules::remembered_by_abc(heap, class, *value);
            }
            _ => heap.is_subclass(own, class).ok()?,
        };
        if descends {
            return Some(Value::TRUE);
        }
    }
    // A proxy may pose as an instance.
    (heap.inherited_directly(own, const { Value::name("__class__") })?.is_none())
        .then_some(Value::FALSE)
}

fn length(heap: &Heap, value: Value) -> Option<usize> {
    let Some(object) = heap.peek(value) else {
        return value.as_short_bytes().filter(|_| value.is_short_ascii()).map(<[u8]>::len);
    };
    let object = match object {
        Object::Instance(it) if heap.lacks(it.class, const { Value::name("__len__") }) => {
            heap.peek(it.payload)?
        }
        Object::Instance(_) => return length_of_deque(heap, value).ok()?,
        _ => object,
    };
    match object {
        Object::List(items) => Some(items.len()),
        Object::Tuple(items) => Some(items.len()),
        Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table) => Some(table.len()),
        Object::Str { chars, .. } | Object::StrPrefix { chars, .. } => Some(*chars),
        Object::Bytes(bytes) => Some(bytes.len()),
        _ => None,
    }
}
