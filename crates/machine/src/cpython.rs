//! Which attributes CPython's built-in classes and modules have, whether or not Waypoint has them too.

use std::sync::LazyLock;

use foldhash::HashSet;

use crate::types::Type;

/// A line for each class: its name, then what `dir` lists for it and not for its base. Then a
/// line for each module: `import`, its name, and what `vars` lists for it.
const MEMBERS: &str = include_str!("cpython_members.txt");

fn lines() -> impl Iterator<Item = (&'static str, &'static str)> {
    MEMBERS.lines().filter_map(|line| line.split_once(": "))
}

fn is_listed(owner: &str, name: &str) -> bool {
    static PAIRS: LazyLock<HashSet<(&str, &str)>> = LazyLock::new(|| {
        lines().flat_map(|(class, names)| names.split(' ').map(move |name| (class, name))).collect()
    });
    PAIRS.contains(&(owner, name))
}

/// Whether CPython has a module of this name, and it lacks the attribute.
pub fn cpython_module_lacks(module: &str, name: &str) -> bool {
    let owner = format!("import {module}");
    is_listed(&owner, "__name__") && !is_listed(&owner, name)
}

pub fn exists_in_cpython(class: Type, name: &str) -> bool {
    std::iter::successors(Some(class), |class| class.base())
        .any(|class| is_listed(class.name(), name))
}

/// The names that a class has and its base has not, separated by spaces.
pub fn new_members(class: Type) -> &'static str {
    lines().find(|(name, _)| *name == class.name()).map_or("", |(_, names)| names)
}

/// What `vars` lists for a module, separated by spaces. It is empty for one that is not in the table.
pub fn members_of_module(module: &str) -> &'static str {
    lines().find(|it| it.0.strip_prefix("import ") == Some(module)).map_or("", |(_, names)| names)
}

/// Whether the name is in the class's own `__dict__`, for a class that can have subclasses. If so, it
/// hides the same name in a mixin that comes later in a method resolution order.
pub fn defines(class: Type, name: &str) -> bool {
    use crate::types::Type::*;
    let is_data =
        class != Object && class != Type && !class.is_exception() && !class.is_descriptor();
    let overrides = match name {
        "__doc__" | "__new__" => true,
        "__reduce_ex__" => class == ByteArray,
        "__reduce__" => {
            matches!(class, ByteArray | Set | FrozenSet | BaseException | ImportError | OsError)
        }
        "__sizeof__" => {
            matches!(class, ByteArray | Dict | FrozenSet | Int | List | Set | Str | Type)
        }
        "__init__" => !is_data || matches!(class, ByteArray | List | Dict | Set),
        "__eq__" | "__ne__" | "__lt__" | "__le__" | "__gt__" | "__ge__" | "__hash__" => is_data,
        "__repr__" | "__getattribute__" => {
            is_data || matches!(class, Type | BaseException | StaticMethod | ClassMethod)
        }
        "__setattr__" | "__delattr__" => matches!(class, Type | BaseException),
        "__format__" => matches!(class, Int | Float | Complex | Str),
        "__dir__" => class == Type,
        "__str__" => matches!(
            class,
            Str | Bytes
                | ByteArray
                | BaseException
                | AttributeError
                | ImportError
                | KeyError
                | NameError
                | OsError
                | SyntaxError
                | UnicodeDecodeError
                | UnicodeEncodeError
                | UnicodeTranslateError
        ),
        _ => false,
    };
    overrides || is_listed(class.name(), name)
}
