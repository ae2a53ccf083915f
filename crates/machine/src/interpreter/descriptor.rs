//! `property`, `staticmethod`, `classmethod` and functions, as objects with methods of their own.
//!
//! Looking an attribute up never calls these methods, for `attribute` knows what they would do. They
//! are for programs that wrap one descriptor in another, or that subclass one. The payload of a subclass's
//! instance is a plain descriptor, which `__new__` makes empty and `__init__` fills.

use crate::error::{Result, type_error};
use crate::heap::Object;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("property()", |machine, args| {
        let property = machine.heap.allocate(property_of(args)?)?;
        let ([], [.., doc]) = args.bind([], ["fget", "fset", "fdel", "doc"])?;
        doc.filter(|doc| !doc.is_none()).map_or(Ok(()), |doc| machine.document(property, doc))?;
        Ok(property)
    }),
    Native::getter("property.__doc__", |machine, args| {
        machine.delegate("_property_doc", &args.exactly::<1>()?)
    }),
    Native::constructor("staticmethod()", |machine, args| {
        wrap(machine, args, Object::StaticMethod)
    }),
    Native::constructor("classmethod()", |machine, args| wrap(machine, args, Object::ClassMethod)),
    Native::static_method("property.__new__", new_empty),
    Native::static_method("staticmethod.__new__", new_empty),
    Native::static_method("classmethod.__new__", new_empty),
    Native::method("property.__init__", initialize),
    Native::method("staticmethod.__init__", initialize),
    Native::method("classmethod.__init__", initialize),
    Native::method("property.getter", with_accessor),
    Native::method("property.setter", with_accessor),
    Native::method("property.deleter", with_accessor),
    // CPython's only notes the name for its error messages.
    Native::method("property.__set_name__", |_, args| args.exactly::<3>().map(|_| Value::NONE)),
    Native::method("property.__set__", set),
    Native::method("property.__delete__", delete),
    Native::method("property.__get__", get),
    Native::method("function.__get__", get),
    Native::method("staticmethod.__get__", get),
    Native::method("classmethod.__get__", get),
];

impl Machine {
    /// Few properties have a `__doc__` other than their getter's, so the prelude keeps those in a dict by id.
    pub(super) fn document(&mut self, property: Value, doc: Value) -> Result<()> {
        let id = Value::int(self.heap.id_of(property)?);
        self.heap.insert(self.helper("_property_docs")?, id, doc).map(drop)
    }
}

fn property_of(args: Args<'_>) -> Result<Object> {
    let ([], parts) = args.bind([], ["fget", "fset", "fdel", "doc"])?;
    let [get, set, delete, _] = parts.map(|part| part.unwrap_or(Value::NONE));
    Ok(Object::Property { get, set, delete })
}

fn new_empty(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let class = *args.positional.first().ok_or_else(|| args.error("needs a class"))?;
    let none = Value::NONE;
    let empty = match (machine.heap.builtin_ancestor(class)?, args.name) {
        (Type::Property, "property.__new__") => {
            Object::Property { get: none, set: none, delete: none }
        }
        (Type::StaticMethod, "staticmethod.__new__") => Object::StaticMethod(none),
        (Type::ClassMethod, "classmethod.__new__") => Object::ClassMethod(none),
        _ => return Err(args.error("got the wrong class")),
    };
    let empty = machine.heap.allocate(empty)?;
    if class.as_type().is_some() { Ok(empty) } else { machine.heap.new_instance(class, empty) }
}

fn initialize(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (descriptor, rest) =
        (args.positional[0], Args { positional: &args.positional[1..], ..args });
    let filled = match machine.heap.object(descriptor)? {
        Some(Object::Property { .. }) => property_of(rest)?,
        Some(Object::StaticMethod(_)) => Object::StaticMethod(rest.exactly::<1>()?[0]),
        Some(Object::ClassMethod(_)) => Object::ClassMethod(rest.exactly::<1>()?[0]),
        _ => return Err(args.error("needs a descriptor")),
    };
    if let Some(object) = machine.heap.object_mut(descriptor)? {
        *object = filled;
    }
    Ok(Value::NONE)
}

/// Makes a copy, of the same class, with one accessor replaced.
fn with_accessor(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [property, accessor] = args.exactly()?;
    let Some(&Object::Property { get, set, delete }) =
        machine.heap.object(machine.heap.plain(property)?)?
    else {
        return Err(args.error("needs a property"));
    };
    let [get, set, delete] = match args.name {
        "property.getter" => [accessor, set, delete],
        "property.setter" => [get, accessor, delete],
        _ => [get, set, accessor],
    };
    match machine.heap.instance(property)? {
        Some(instance) => {
            machine.delegate("_call", &[instance.class, get, set, delete, Value::NONE])
        }
        None => machine.heap.allocate(Object::Property { get, set, delete }),
    }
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
