//! The top-level modules of a crate form layers: no module imports one that, directly or not, imports it.
//!
//! A module and its submodules count as one. Comments and unit tests do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

type Imports = BTreeMap<String, BTreeSet<String>>;

#[test]
fn the_modules_of_place_have_no_import_cycle() {
    assert_eq!(find_cycle(&imports_of("place")), None);
}

#[test]
fn the_modules_of_node_have_no_import_cycle() {
    assert_eq!(find_cycle(&imports_of("node")), None);
}

#[test]
fn a_cycle_is_found_through_any_form_of_path() {
    let sources = [
        ("a", "use crate::{b::{X, Y}, d};"),
        ("b", "fn f() { super::c::g() } // crate::a"),
        ("c", "use crate::a::Z;"),
        ("d", "#[cfg(test)]\nmod tests { use crate::a; }"),
    ];
    let mut imports: Imports = sources.map(|(name, code)| (name.into(), named_in(code, 1))).into();
    assert_eq!(find_cycle(&imports).as_deref(), Some("a -> b -> c -> a"));
    imports.remove("c");
    assert_eq!(find_cycle(&imports), None);
}

fn imports_of(name: &str) -> Imports {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
    let mut imports = Imports::new();
    for entry in source.read_dir().unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap().to_owned();
        imports.entry(module).or_default().extend(named_under(&path, 1));
    }
    imports.remove("lib");
    // The root of `place` takes this module from another crate.
    imports.entry("ids".to_owned()).or_default();
    for (module, names) in &imports {
        let hidden = names.iter().find(|name| !imports.contains_key(*name));
        assert_eq!(hidden, None, "`{module}` must import this from its module, not from the root");
    }
    imports
}

/// `depth` is how many modules lie between the crate's root and the code at `path`.
fn named_under(path: &Path, depth: usize) -> BTreeSet<String> {
    if path.is_dir() {
        let depth_of = |path: &Path| depth + usize::from(!path.ends_with("mod.rs"));
        let paths = path.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.flat_map(|path| named_under(&path, depth_of(&path))).collect()
    } else if path.extension().is_some_and(|it| it == "rs") && path.file_stem().unwrap() != "tests"
    {
        named_in(&std::fs::read_to_string(path).unwrap(), depth)
    } else {
        BTreeSet::new()
    }
}

/// The first names of all the paths that start at the crate's root.
fn named_in(source: &str, depth: usize) -> BTreeSet<String> {
    let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let code: String = source.lines().filter_map(|line| line.split("//").next()).collect();
    let code = code.replace(&"super::".repeat(depth), "crate::");
    let mut names = BTreeSet::new();
    for path in code.split("crate::").skip(1) {
        let (mut braces, mut starts) = (0, vec![path]);
        for (at, symbol) in path.char_indices() {
            braces += i32::from(symbol == '{') - i32::from(symbol == '}');
            match symbol {
                _ if braces == 0 => break,
                '{' | ',' if braces == 1 => starts.push(&path[at + 1..]),
                _ => {}
            }
        }
        for start in starts {
            let name =
                start.trim_start().split(|it: char| !it.is_alphanumeric() && it != '_').next();
            names.extend(name.filter(|name| !name.is_empty()).map(str::to_owned));
        }
    }
    names
}

fn find_cycle(imports: &Imports) -> Option<String> {
    // Remove the modules that import none of the others, until only cycles and their importers are left.
    let mut left: BTreeSet<&String> = imports.keys().collect();
    let next = |left: &BTreeSet<&String>, module: &String| {
        imports[module].iter().find(|other| *other != module && left.contains(other))
    };
    while let Some(lowest) = left.iter().copied().find(|module| next(&left, module).is_none()) {
        left.remove(lowest);
    }
    let (mut module, mut path) = (*left.first()?, Vec::new());
    while !path.contains(&module.as_str()) {
        path.push(module);
        module = next(&left, module)?;
    }
    let cycle: Vec<&str> = path.into_iter().skip_while(|it| it != module).collect();
    Some(format!("{} -> {module}", cycle.join(" -> ")))
}
