//! The built-in types, functions and modules.
//!
//! What never calls the program is native. What may is written in the agent language, in the `.py`
//! file beside its native part, and those files together are the *prelude*: the first module of
//! every program. Its names that start with an underscore are for the library alone.

mod args;
pub mod container;
pub mod modules;
mod native;
pub mod number;
pub mod packed;
mod quick;
pub mod shortcut;
pub mod text;

pub use args::Args;
pub use native::{
    Native, NativeId, NativeKind, builtin, constructor, is_builtin, member, own_method, slot,
};
pub use shortcut::has_shortcut;

/// The source of the prelude.
pub const PRELUDE: &str = concat!(
    include_str!("../interpreter/prelude.py"),
    include_str!("../interpreter/dropping.py"),
    include_str!("../image/arrival.py"),
    include_str!("../interpreter/classes.py"),
    include_str!("../interpreter/class_dict.py"),
    include_str!("number/prelude.py"),
    include_str!("text/prelude.py"),
    include_str!("container/custom_keys.py"),
    include_str!("container/iterate.py"),
    include_str!("container/prelude.py"),
    include_str!("container/reduce.py"),
    include_str!("container/sort.py"),
    include_str!("modules/prelude.py"),
    include_str!("../agent/plan.py"),
    include_str!("pattern.py"),
    include_str!("../interpreter/imports.py"),
    include_str!("../interpreter/frames.py"),
    include_str!("../interpreter/evaluate.py"),
    include_str!("../interpreter/pickling.py"),
    include_str!("../agent/lent.py"),
    include_str!("../interpreter/groups.py"),
);

/// Every table of natives.
fn tables() -> impl Iterator<Item = &'static [Native]> {
    [
        number::NATIVES,
        text::NATIVES,
        container::NATIVES,
        modules::NATIVES,
        crate::interpreter::NATIVES,
        &[crate::agent::NATIVES, crate::agent::legacy::NATIVES],
        &[crate::image::NATIVES, crate::module::NATIVES],
    ]
    .into_iter()
    .flatten()
    .copied()
}

/// The source of a module of the library, such as `json`.
pub fn library_source(name: &str) -> Option<&'static str> {
    modules::source(name)
}

/// Whether a function of the library that is written in Python here is written in C in CPython.
pub(crate) fn is_builtin_in_cpython(module: &str, function: &str) -> bool {
    match module {
        "_functools" => matches!(function, "reduce" | "cmp_to_key"),
        "itertools" => function == "tee",
        "hashlib" => function == "md5" || function.starts_with("sha"),
        "_heapq" | "_operator" | "binascii" | "bisect" | "cmath" | "operator" | "struct"
        | "sys" | "time" | "unicodedata" | "zlib" => {
            !function.contains(['.', '<']) && !function.starts_with('_')
        }
        _ => false,
    }
}

/// The name of every native, the private ones too, so that a fuzzer misses none.
pub fn native_names() -> impl Iterator<Item = &'static str> {
    NativeId::all().map(|native| native.get().name)
}

/// Whether a program may use this global of the prelude.
pub fn is_public(name: &str) -> bool {
    !name.starts_with('_') || name == "__import__"
}
