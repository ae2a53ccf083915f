//! Making a class from its bases: the C3 linearization, and which built-in class it is laid out as.

use super::assign::UNSUPPORTED_METHODS;
use crate::error::{Result, type_error, unsupported};
use crate::heap::{ANCESTORS_MAX, Class, Heap, Lineage, Object};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[Native::function("_new_class", new_class)];

/// `_new_class(name, qualified_name, bases, namespace, cell, metaclass)`. The prelude of a program that an
/// earlier version built passes one base instead of a tuple, and no metaclass.
fn new_class(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([name, qualified_name, bases, namespace, cell], [metaclass]) = args.bind([""; 5], [""])?;
    let heap = &machine.heap;
    let (name, qualified_name) = (heap.plain(name)?, heap.plain(qualified_name)?);
    heap.str(&name).and(heap.str(&qualified_name))?;
    let bases = if metaclass.is_some() { heap.items(bases)? } else { &[bases][..] };
    let metaclass = metaclass.unwrap_or(Value::builtin_type(Type::Type));
    if heap.builtin_ancestor(metaclass)? != Type::Type {
        return Err(args.error("needs a metaclass"));
    }
    check_bases(heap, bases)?;
    let base = best_base(heap, bases)?;
    let order = linearize(machine, bases)?;
    let builtin = builtin_of(heap, base, &order)?;
    let is_chain = bases.len() == 1
        && metaclass.as_type().is_some()
        && heap.class(base)?.is_none_or(|base| base.lineage.is_none());
    let lineage = (!is_chain)
        .then(|| Box::new(Lineage { metaclass, bases: bases.into(), order: order.into() }));
    let attributes = heap.dict(namespace)?.clone();
    if attributes.has_custom_keys() {
        return Err(unsupported("a class attribute whose name has its own `__hash__`"));
    }
    for method in UNSUPPORTED_METHODS {
        // An installed package's is called by this other name. See `_call_del`.
        if heap.lookup_str(&attributes, method)?.is_some()
            && heap.lookup_str(&attributes, "_del__")?.is_none()
        {
            return Err(unsupported(format!("defining `{method}`")));
        }
    }
    let class = Class { name, qualified_name, base, builtin, lineage, attributes };
    let class = machine.heap.allocate(Object::Class(Box::new(class)))?;
    if !cell.is_none() {
        machine.set_cell(cell, class)?;
    }
    Ok(class)
}

/// The built-in classes whose instances can be the payload of a subclass's.
pub(super) fn is_data(class: Type) -> bool {
    use crate::types::Type::*;
    matches!(
        class,
        Int | Float | Complex | Str | Bytes | ByteArray | List | Tuple | Dict | Set | FrozenSet
    )
}

fn too_many_ancestors() -> crate::error::Interrupt {
    unsupported(format!("a class with {ANCESTORS_MAX} or more ancestors"))
}

fn check_bases(heap: &Heap, bases: &[Value]) -> Result<()> {
    use crate::types::Type::*;
    if bases.len() >= ANCESTORS_MAX {
        return Err(too_many_ancestors());
    }
    for (index, base) in bases.iter().enumerate() {
        match heap.builtin_ancestor(*base)? {
            Object | Type | Module => {}
            builtin if builtin.is_exception() || is_data(builtin) || builtin.is_descriptor() => {}
            builtin @ (Super | Enumerate | Zip | Map | Filter | Reversed) => {
                return Err(unsupported(format!("a subclass of `{}`", builtin.name())));
            }
            builtin => {
                let name = builtin.name();
                return Err(type_error(format!("type '{name}' is not an acceptable base type")));
            }
        }
        heap.charge(index)?;
        if bases[..index].contains(base) {
            return Err(type_error(format!("duplicate base class {}", heap.class_name(*base)?)));
        }
    }
    Ok(())
}

/// The nearest ancestor that adds to the layout of instances in CPython, which calls it the solid base.
fn solid_base(heap: &Heap, mut class: Value) -> Result<Value> {
    for _ in 0..ANCESTORS_MAX {
        let Some(defined) = heap.class(class)? else { break };
        let is_field = |name: &Value| !matches!(heap.str(name), Ok("__dict__" | "__weakref__"));
        if super::class::own_slots(heap, defined)?.is_some_and(|names| names.iter().any(is_field)) {
            return Ok(class);
        }
        class = defined.base;
    }
    Ok(Value::builtin_type(solid_builtin(heap.builtin_ancestor(class)?)))
}

fn solid_builtin(class: Type) -> Type {
    use crate::types::Type::*;
    let has_fields = |class: &self::Type| {
        matches!(
            class,
            BaseException
                | AttributeError
                | ImportError
                | NameError
                | OsError
                | StopIteration
                | SyntaxError
                | SystemExit
                | UnicodeDecodeError
                | UnicodeEncodeError
                | UnicodeTranslateError
        )
    };
    std::iter::successors(Some(class), |class| class.base()).find(has_fields).unwrap_or(class)
}

/// `__base__`: the first base whose layout extends those of all the others.
fn best_base(heap: &Heap, bases: &[Value]) -> Result<Value> {
    let (&first, rest) = bases.split_first().ok_or_else(|| type_error("a class needs a base"))?;
    if rest.is_empty() {
        return Ok(first);
    }
    let (mut best, mut layout) = (first, solid_base(heap, first)?);
    for base in rest {
        let other = solid_base(heap, *base)?;
        if heap.is_subclass(layout, other)? {
            continue;
        }
        if !heap.is_subclass(other, layout)? {
            return Err(type_error("multiple bases have instance lay-out conflict"));
        }
        (best, layout) = (*base, other);
    }
    Ok(best)
}

/// The one built-in class whose native methods serve the instances. Of several exception classes, that is the
/// first with a text or fields of its own, for the rest differ only in which handlers catch them.
fn builtin_of(heap: &Heap, base: Value, order: &[Value]) -> Result<Type> {
    let builtin = heap.builtin_ancestor(base)?;
    if !builtin.is_exception() {
        return Ok(builtin);
    }
    let builtins = || order.iter().filter_map(|class| class.as_type());
    let first = builtins().next().unwrap_or(builtin);
    let layout = solid_builtin(builtin);
    // The fields of these three are optional, so it does not matter whose `__init__` runs.
    let is_plain = |class| {
        use Type::{AttributeError, BaseException, ImportError, NameError};
        matches!(class, BaseException | AttributeError | ImportError | NameError)
    };
    if !is_plain(layout) && !first.is_subtype_of(layout) {
        let (layout, first) = (layout.name(), first.name());
        return Err(unsupported(format!("a class with `{first}` before `{layout}` in its bases")));
    }
    let has_text = |class: &Type| crate::cpython::defines(*class, "__str__");
    match builtins().find(has_text) {
        Some(Type::KeyError) if is_plain(layout) => Ok(Type::KeyError),
        Some(Type::KeyError) => {
            Err(unsupported(format!("a `KeyError` that is also a `{}`", layout.name())))
        }
        _ => Ok(builtin),
    }
}

/// The method resolution order of a class with these bases, without the class itself.
fn linearize(machine: &Machine, bases: &[Value]) -> Result<Vec<Value>> {
    let orders: Vec<_> = bases.iter().map(|base| machine.mro(*base)).collect::<Result<_>>()?;
    let order = match &orders[..] {
        [only] => only.clone(),
        _ => merge(&machine.heap, orders.iter().map(Vec::as_slice).chain([bases]).collect())?,
    };
    if order.len() >= ANCESTORS_MAX { Err(too_many_ancestors()) } else { Ok(order) }
}

/// C3: repeatedly takes the first head of a list that is in the tail of none.
fn merge(heap: &Heap, mut lists: Vec<&[Value]>) -> Result<Vec<Value>> {
    let mut order = Vec::new();
    loop {
        lists.retain(|list| !list.is_empty());
        if lists.is_empty() || order.len() >= ANCESTORS_MAX {
            return Ok(order);
        }
        let mut next = None;
        for head in lists.iter().map(|list| list[0]) {
            heap.charge(lists.iter().map(|list| list.len()).sum())?;
            if !lists.iter().any(|list| list[1..].contains(&head)) {
                next = Some(head);
                break;
            }
        }
        let inconsistent =
            || type_error("Cannot create a consistent method resolution order (MRO)");
        let next = next.ok_or_else(inconsistent)?;
        order.push(next);
        lists.iter_mut().filter(|list| list[0] == next).for_each(|list| *list = &list[1..]);
    }
}
