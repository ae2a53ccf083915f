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

/// The same for the other such functions. They keep the class of ours, since the library goes by that, and only take no instance.
pub(crate) fn never_binds(module: &str, function: &str) -> bool {
    let listed = match module {
        "_codecs" | "_contextvars" | "_csv" | "_shake" | "_sre" | "_string" | "_thread"
        | "_weakref" | "atexit" | "gc" | "pyexpat" | "stat" => {
            let is_public = !function.starts_with('_') && !function.contains(['.', '<']);
            return is_public || matches!(function, "_built_in_handler" | "_missing");
        }
        "_abc" => "get_cache_token",
        "_operator" | "operator" => "_compare_digest",
        "_pydecimal" | "decimal" => "getcontext localcontext setcontext",
        "asyncio" => "get_running_loop",
        "hashlib" => "pbkdf2_hmac",
        "io" => "text_encoding",
        "json.encoder" => "encode_basestring encode_basestring_ascii",
        "locale" => "strcoll strxfrm",
        "os" => "cpu_count fspath getcwd getpid putenv readlink register_at_fork",
        "pickle" => "_dump _dumps _load _loads",
        "threading" => "excepthook",
        "warnings" => "warn warn_explicit",
        "xml.etree.ElementTree" => "SubElement",
        _ => return false,
    };
    listed.split(' ').any(|it| it == function)
}

/// The name of every native, the private ones too, so that a fuzzer misses none.
pub fn native_names() -> impl Iterator<Item = &'static str> {
    NativeId::all().map(|native| native.get().name)
}

/// Whether a program may use this global of the prelude.
pub fn is_public(name: &str) -> bool {
    !name.starts_with('_') || name == "__import__"
}
