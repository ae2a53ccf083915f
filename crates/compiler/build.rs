//! Bundles the source of CPython's pure-Python modules, from the `rustpython-pylib` crate, into the compiler.
//!
//! It writes one file of all the sources, and a sorted index. `standard/README.md` describes the patches.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;

const PATCHES: &str = "standard/patches";
/// The earlier release lacks these, or has them as they were in Python 3.10.
const FROM_LATER_RELEASE: [&str; 3] = ["statistics", "urllib.parse", "zoneinfo"];
const HOST_MODULES: &str = include_str!("standard/host.txt");
const NAMES: &str = include_str!("standard/names.txt");

/// By module: whether it is a package, and its source.
type Modules = BTreeMap<String, (bool, String)>;

fn main() {
    println!("cargo::rerun-if-changed=standard");
    let mut modules = Modules::new();
    gather(Path::new(rustpython_pylib::LIB_PATH), "", &mut modules);
    let mut later = Modules::new();
    gather(Path::new(rustpython_pylib_later::LIB_PATH), "", &mut later);
    modules.extend(
        later
            .into_iter()
            .filter(|(name, _)| FROM_LATER_RELEASE.iter().any(|it| name.starts_with(it))),
    );
    for entry in fs::read_dir(PATCHES).expect("there are patches") {
        let path = entry.expect("a patch can be listed").path();
        let name = path.file_stem().and_then(|stem| stem.to_str()).expect("a patch has a name");
        let (_, source) = modules.get_mut(name).unwrap_or_else(|| panic!("there is no `{name}`"));
        patch(name, source, &fs::read_to_string(&path).expect("a patch can be read"));
    }
    let (mut sources, mut index) = (String::new(), String::from("&[\n"));
    for (name, (is_package, source)) in modules {
        let is_within = |package: &str| format!("{name}.").starts_with(&format!("{package}."));
        if !NAMES.split_whitespace().chain(["_pydatetime", "_pycodecs"]).any(is_within) {
            continue;
        }
        let start = sources.len();
        let needs_host = HOST_MODULES.split_whitespace().any(is_within);
        sources += if needs_host { "" } else { &source };
        let span = (!needs_host).then_some(start..sources.len());
        writeln!(index, "({name:?}, {is_package}, {span:?}),").expect("a string can be written");
    }
    let out = std::env::var("OUT_DIR").expect("Cargo names a directory");
    fs::write(format!("{out}/sources.txt"), sources).expect("the sources can be written");
    fs::write(format!("{out}/index.rs"), index + "]").expect("the index can be written");
}

fn gather(directory: &Path, package: &str, modules: &mut Modules) {
    for entry in fs::read_dir(directory).expect("the library can be listed") {
        let path = entry.expect("the library can be listed").path();
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let name = if package.is_empty() { stem.to_string() } else { format!("{package}.{stem}") };
        if path.is_dir() {
            gather(&path, &name, modules);
        } else if path.extension().is_some_and(|it| it == "py") && stem != "__main__" {
            let source = String::from_utf8_lossy(&fs::read(&path).expect("a module can be read"))
                .replace("\r\n", "\n");
            let is_package = stem == "__init__";
            modules
                .insert(if is_package { package.to_owned() } else { name }, (is_package, source));
        }
    }
}

fn patch(name: &str, source: &mut String, patch: &str) {
    for hunk in patch.split("\n\n") {
        let side = |mark| -> String {
            hunk.lines()
                .filter_map(|line| line.strip_prefix(mark))
                .flat_map(|it| [it, "\n"])
                .collect()
        };
        let (old, new) = (side('-'), side('+'));
        let (first, last) = old.split_once("...\n").unwrap_or((&old, ""));
        if old.is_empty() {
            *source += &format!("\n{new}");
            continue;
        }
        let found: Vec<_> =
            source.match_indices(&format!("\n{first}")).map(|(at, _)| at + 1).collect();
        let [start] = found[..] else {
            panic!("`{name}` has this {} times:\n{first}", found.len())
        };
        let rest = start + first.len() - 1;
        let end = source[rest..].find(&format!("\n{last}"));
        let end = rest + 1 + last.len() + end.unwrap_or_else(|| panic!("`{name}` lacks:\n{last}"));
        source.replace_range(start..end, &new);
    }
}
