//! `property`, `staticmethod`, `classmethod` and functions, as objects with methods of their own.
//!
//! Looking an attribute up never calls these methods, for `attribute` knows what they would do. They
//! are for programs that wrap one descriptor in another.

use crate::error::{Result, type_error};
use crate::heap::Object;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("property()", new_property),
    Native::constructor("staticmethod()", |machine, args| {
        wrap(machine, args, Object::StaticMethod)
    }),
    Native::constructor("classmethod()", |machine, args| wrap(machine, args, Object::ClassMethod)),
    Native::method("property.getter", with_accessor),
    Native::method("property.setter", with_accessor),
    Native::method("property.deleter", with_accessor),
    Native::method("property.__set__", set),
    Native::method("property.__delete__", delete),
    Native::method("property.__get__", get),
    Native::method("function.__get__", get),
    Native::method("staticmethod.__get__", get),
    Native::method("classmethod.__get__", get),
];

fn new_property(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], parts) = args.bind([], ["fget", "fset", "fdel", "doc"])?;
    let [get, set, delete, _] = parts.map(|part| part.unwrap_or(Value::NONE));
    machine.heap.allocate(Object::Property { get, set, delete })
}

fn with_accessor(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [property, accessor] = args.exactly()?;
    let Some(&Object::Property { get, set, delete }) = machine.heap.object(property)? else {
        return Err(args.error("needs a property"));
    };
    machine.heap.allocate(match args.name {
        "property.getter" => Object::Property { get: accessor, set, delete },
        "property.setter" => Object::Property { get, set: accessor, delete },
        _ => Object::Property { get, set, delete: accessor },
    })
}

fn wrap(machine: &mut Machine, args: Args<'_>, wrapper: fn(Value) -> Object) -> Result<Value> {
    let [function] = args.exactly()?;
    machine.heap.allocate(wrapper(function))
}

fn get(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([descriptor, instance], [class]) = args.bind(["", ""], [""])?;
    let instance = Some(instance).filter(|instance| !instance.is_none());
    let class = match (class.filter(|class| !class.is_none()), instance) {
        (Some(class), _) => class,
        (None, Some(instance)) => machine.heap.class_of(instance)?,
        (None, None) => return Err(type_error("__get__(None, None) is invalid")),
    };
    let found = machine.bind(descriptor, instance, class)?;
    machine.resolve(found, descriptor, Value::NONE)
}

fn set(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [property, instance, value] = args.exactly()?;
    change(machine, property, instance, Some(value))
}

fn delete(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [property, instance] = args.exactly()?;
    change(machine, property, instance, None)
}

fn change(
    machine: &mut Machine,
    property: Value,
    instance: Value,
    value: Option<Value>,
) -> Result<Value> {
    let call = machine.descriptor_change(property, instance, value)?;
    let (function, arguments) = call.ok_or_else(|| type_error("expected a property"))?;
    machine.delegate("_call_for_effect", &[&[function], &arguments[..]].concat())
}
