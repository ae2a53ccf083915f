//! What the `repr` of one value looks like, leaving open the values inside it.

use std::borrow::Cow;

use crate::error::{Result, unsupported};
use crate::heap::{DictPart, Function, Heap, Instance, Object, Range, View};
use crate::library::{NativeId, NativeKind};
use crate::program::ModuleId;
use crate::types::Type;
use crate::value::Value;

/// The `repr` of a value that holds others: its contents between an opening and a closing.
pub struct Layout {
    /// What must not be met again inside.
    pub container: Value,
    pub opening: Cow<'static, str>,
    pub contents: Contents,
    pub closing: &'static str,
    /// What stands for it inside itself. Without one, a cycle is a `RecursionError`.
    pub cycle: Option<Cow<'static, str>>,
}

#[derive(Clone, Copy)]
pub enum Contents {
    /// Of a list or a tuple.
    Items(Value),
    /// Of a dict, as `key: value`.
    Entries(Value),
    /// Of a dict or a set.
    Part(Value, DictPart),
    One(Value),
    Three([Value; 3]),
}

/// `None` for a value whose `repr` holds no other.
pub fn layout(heap: &Heap, value: Value) -> Result<Option<Layout>> {
    let container = heap.plain(value)?;
    let enclose = |opening: Cow<'static, str>, contents, closing, cycle| {
        Ok(Some(Layout { container, opening, contents, closing, cycle }))
    };
    let call =
        |contents| enclose(format!("{}(", heap.bare_type_name(value)).into(), contents, ")", None);
    let items = Contents::Items(container);
    match heap.object(container)? {
        Some(Object::List(_)) => enclose("[".into(), items, "]", Some("[...]".into())),
        Some(Object::Tuple(tuple)) => {
            let closing = if tuple.len() == 1 { ",)" } else { ")" };
            enclose("(".into(), items, closing, Some("(...)".into()))
        }
        Some(Object::Dict(_)) => {
            enclose("{".into(), Contents::Entries(container), "}", Some("{...}".into()))
        }
        Some(Object::Set(members) | Object::FrozenSet(members)) => {
            let (name, keys) =
                (heap.bare_type_name(value), Contents::Part(container, DictPart::Keys));
            let cycle = Some(format!("{name}(...)").into());
            if members.is_empty() {
                call(keys)
            } else if heap.class_of(value)?.as_type() == Some(Type::Set) {
                enclose("{".into(), keys, "}", cycle)
            } else {
                enclose(format!("{name}({{").into(), keys, "})", cycle)
            }
        }
        Some(&Object::DictView { dict, part }) => {
            let opening = format!("{}([", heap.bare_type_name(value)).into();
            enclose(opening, Contents::Part(dict, part), "])", Some("...".into()))
        }
        Some(&Object::Slice { start, stop, step }) => call(Contents::Three([start, stop, step])),
        Some(&Object::Method { function, receiver }) if function.as_object().is_some() => {
            let name = match heap.object(function)? {
                Some(Object::Function(function)) => function_name(heap, function)?,
                _ => "?",
            };
            enclose(format!("<bound method {name} of ").into(), Contents::One(receiver), ">", None)
        }
        Some(&(Object::StaticMethod(function) | Object::ClassMethod(function))) => {
            let opening = format!("<{}(", heap.builtin_type_of(value)?.name()).into();
            enclose(opening, Contents::One(function), ")>", None)
        }
        _ => match heap.exception(value)? {
            Some(exception) => call(Contents::Items(exception.arguments)),
            None => Ok(None),
        },
    }
}

/// Just under the 4,300 digits that an integer may print.
const SHOWN_BOUND_BITS_MAX: u64 = 14_280;

/// The `repr` of anything that has no layout, and is neither a number nor text.
pub fn label(heap: &Heap, value: Value) -> Result<String> {
    Ok(match heap.view(&value)? {
        View::None => "None".to_owned(),
        View::NotImplemented => "NotImplemented".to_owned(),
        View::Ellipsis => "Ellipsis".to_owned(),
        View::Range(Range { start, stop, step: 1 }) => format!("range({start}, {stop})"),
        View::Range(Range { start, stop, step }) => format!("range({start}, {stop}, {step})"),
        View::Other(&Object::WideRange(bounds)) => wide_range_label(heap, bounds)?,
        View::Instance(Instance { class, .. }) => format!("<{} object>", class_path(heap, *class)?),
        View::Type(_) | View::Other(Object::Class(_)) => {
            format!("<class '{}'>", class_path(heap, value)?)
        }
        View::Other(Object::MemoryView(view)) if view.owner.is_none() => {
            "<released memory>".to_owned()
        }
        View::Other(Object::MemoryView(_)) => "<memory>".to_owned(),
        View::Native(id) => native_label(id),
        View::Module(id) => format!("<module '{}'>", heap.program().module(id).name),
        View::Other(Object::Function(function)) => {
            let (program, routine) = (heap.program(), function.routine);
            let is_builtin = program.is_builtin_routine(routine)
                || program.routine(routine).module == ModuleId::PRELUDE;
            let kind = if is_builtin { "built-in function" } else { "function" };
            format!("<{kind} {}>", function_name(heap, function)?)
        }
        View::Other(Object::Method { function, receiver }) => {
            let name = match heap.view(function)? {
                View::Native(id) => id.get().short_name(),
                _ => "?",
            };
            format!("<built-in method {name} of {} object>", heap.bare_type_name(*receiver))
        }
        View::Other(Object::Generator(generator)) => {
            let code = &heap.program().routine(generator.routine).code;
            format!("<generator object {}>", code.qualified_name)
        }
        View::Other(Object::Super { class, receiver }) => {
            let receiver = match heap.class(*receiver)? {
                Some(class) => heap.str(&class.name)?,
                None => heap.bare_type_name(*receiver),
            };
            format!("<super: <class '{}'>, <{receiver} object>>", heap.class_name(*class)?)
        }
        _ => format!("<{} object>", heap.bare_type_name(value)),
    })
}

fn wide_range_label(heap: &Heap, [start, stop, step]: [Value; 3]) -> Result<String> {
    let digits = |bound: Value| match heap.view(&bound)? {
        View::BigInt(number) if number.bits() > SHOWN_BOUND_BITS_MAX => {
            Err(unsupported("printing a range of thousands of digits"))
        }
        View::BigInt(number) => heap.charge(number.bits() as usize).map(|()| number.to_string()),
        _ => Ok(bound.as_int().unwrap_or(0).to_string()),
    };
    let step = if step == Value::int(1) { String::new() } else { format!(", {}", digits(step)?) };
    Ok(format!("range({}, {}{step})", digits(start)?, digits(stop)?))
}

fn native_label(id: NativeId) -> String {
    let name = id.get().short_name();
    match (id.get().kind, id.owner().map(Type::name)) {
        (NativeKind::Method, Some(class)) => format!("<method '{name}' of '{class}' objects>"),
        (NativeKind::Getter, Some(class)) => format!("<attribute '{name}' of '{class}' objects>"),
        (_, Some(_)) => format!("<built-in method {name} of type object>"),
        (_, None) => format!("<built-in function {name}>"),
    }
}

fn function_name<'a>(heap: &'a Heap, function: &'a Function) -> Result<&'a str> {
    if !function.attributes.is_none() {
        for (key, name) in heap.dict(function.attributes)?.entries() {
            if key.as_short_str() == Some("__qualname__") {
                return heap.str(name);
            }
        }
    }
    Ok(&heap.program().routine(function.routine).code.qualified_name)
}

/// A class's qualified name, after that of its module unless it is built in.
pub fn class_path(heap: &Heap, class: Value) -> Result<String> {
    if let Some(builtin @ (Type::DequeIterator | Type::DequeReverseIterator)) = class.as_type() {
        return Ok(format!("_collections.{}", builtin.name()));
    }
    let Some(defined) = heap.class(class)? else { return Ok(heap.class_name(class)?.to_owned()) };
    let name = heap.str(&defined.qualified_name)?;
    let module = heap.lookup_str(&defined.attributes, "__module__")?.unwrap_or(Value::NONE);
    Ok(match heap.plain_view(&module)? {
        View::Str(module) if module != "builtins" => format!("{module}.{name}"),
        _ => name.to_owned(),
    })
}
