//! What an object is, and what its parts are called, in terms that two programs share.

use super::operands::hash;
use super::variables::first_captured;
use crate::bytecode::Origin;
use crate::heap::{Class, Heap, Id, Object};
use crate::program::{ModuleId, Program};
use crate::value::Value;

/// Whether it matters which object this is, and not only what it holds. It does not for a *value*, such as a string, a
/// tuple, a date or a path.
pub fn has_identity(heap: &Heap, id: Id) -> bool {
    use Object::*;
    let value = Value::object(id);
    match heap.peek(value) {
        Some(Instance(it)) if it.packed().is_some() => false,
        Some(Instance(_)) if member_name(heap, value).is_some() => true,
        Some(Instance(it)) => {
            let is_immutable = !it.payload.is_unbound()
                && !matches!(
                    heap.peek(it.payload),
                    Some(List(_) | Dict(_) | Set(_) | ByteArray(_) | Exception(_))
                );
            let is_library_value =
                heap.changes_only_its_caches(value) && !heap.has_canonical_form(value);
            !(is_immutable || is_library_value || inherits(heap, it.class, "tzinfo"))
        }
        Some(List(_) | Dict(_) | Set(_) | Iterator(_) | Cell(_) | Generator(_)) => true,
        Some(Function(_) | Class(_) | Exception(_) | ByteArray(_) | MemoryView(_)) => true,
        _ => false,
    }
}

pub fn ancestors(heap: &Heap, class: Value) -> impl Iterator<Item = Value> {
    heap.ancestors(class).map_while(Result::ok).map(|(ancestor, _)| ancestor)
}

pub fn inherits(heap: &Heap, class: Value, name: &str) -> bool {
    ancestors(heap, class).any(|it| heap.class_name(it).is_ok_and(|it| it == name))
}

/// An instance's own attribute.
pub fn attribute(heap: &Heap, instance: Value, name: &str) -> Option<Value> {
    let Object::Instance(instance) = heap.peek(instance)? else { return None };
    let Object::Dict(attributes) = heap.peek(instance.attributes)? else { return None };
    heap.lookup_str(attributes, name).ok()?
}

/// As in `Kind.NET`, if it is a member of an enum.
pub fn member_name(heap: &Heap, member: Value) -> Option<String> {
    let name = attribute(heap, member, "_name_")?;
    Some(format!("{}.{}", heap.bare_type_name(member), heap.str(&name).ok()?))
}

/// A class's qualified name, and its module unless that is the main one.
pub type ClassName = (String, Option<String>);

pub fn class_name(heap: &Heap, class: &Class) -> ClassName {
    let main = &heap.program().module(heap.program().main).name;
    let text = |value: Value| heap.str(&value).ok().map(str::to_owned);
    let module = heap.lookup_str(&class.attributes, "__module__").ok().flatten().and_then(text);
    (text(class.qualified_name).unwrap_or_default(), module.filter(|module| module != main))
}

/// The names of the fields, if the class is a named tuple's.
pub fn tuple_fields(heap: &Heap, class: Value) -> Option<Vec<&str>> {
    let names = heap.class_attribute(class, "_fields").ok()??;
    heap.items(names).ok()?.iter().map(|name| heap.str(name).ok()).collect()
}

/// The dict of a `Counter`, say. No method of the program's has that as its `self`.
pub fn library_payload(program: &Program, frozen: Value) -> Option<Value> {
    let Object::Instance(it) = &program.objects[frozen.as_object()?.index()] else { return None };
    (!is_programs(program, owner(program, it.class.as_object()?))).then_some(it.payload)
}

pub fn values_in(object: &Object) -> Vec<Value> {
    let mut values = Vec::new();
    object.for_each_value(|value| values.push(value));
    values
}

fn named_role(role: &str, name: &str) -> u64 {
    hash((role, name))
}

/// The parts of an object that is no container, each with a hash of its role.
pub fn roles(heap: &Heap, object: &Object) -> Vec<(u64, Value)> {
    let named = |role: &'static str| {
        move |(name, value): (&String, &Value)| (named_role(role, name), *value)
    };
    let numbered = |values: &[Value]| Vec::from_iter((0..).zip(values.iter().copied()));
    match object {
        Object::Function(it) => {
            let code = &heap.program().routine(it.routine).code;
            let parameters = code.locals[..code.parameters.positional as usize].iter().rev();
            let defaults = heap.items(it.defaults).unwrap_or_default().iter().rev();
            let mut parts = numbered(&[it.keyword_defaults, it.attributes]);
            parts.extend(parameters.zip(defaults).map(named("default")));
            parts.extend(
                code.locals[first_captured(code)..].iter().zip(&it.cells).map(named("cell")),
            );
            parts
        }
        Object::Generator(it) => {
            let locals = &heap.program().routine(it.routine).code.locals;
            let mut parts = numbered(it.slots.get(locals.len()..).unwrap_or_default());
            parts.extend(locals.iter().zip(&it.slots).map(named("local")));
            parts
        }
        Object::Instance(it)
            if let Some(Object::Tuple(items)) = heap.peek(it.payload)
                && let Some(fields) = tuple_fields(heap, it.class) =>
        {
            let mut parts = numbered(&[it.class, it.attributes]);
            parts.extend(fields.into_iter().map(hash).zip(items.iter().copied()));
            parts
        }
        _ => numbered(&values_in(object)),
    }
}

/// Whether the module is one of the program's files, or of a package that it imports.
pub fn is_programs(program: &Program, module: ModuleId) -> bool {
    program.module(module).origin == Origin::Program
}

pub fn owner(program: &Program, frozen: Id) -> ModuleId {
    program.owner_of_object(frozen.index() as u32).map_or(program.main, |it| ModuleId(it.0))
}
