//! Bundles the source of CPython's pure-Python modules, from `standard/cpython.tar.gz`, into the compiler.
//!
//! It writes one file of all the sources, and a sorted index. `standard/README.md` describes the patches.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::{fs, io};

use flate2::read::GzDecoder;
use tar::Archive;

const PATCHES: &str = "standard/patches";
const ARCHIVE: &str = "standard/cpython.tar.gz";
const HOST_MODULES: &str = include_str!("standard/host.txt");

/// By module: whether it is a package, and its source.
type Modules = BTreeMap<String, (bool, String)>;

fn main() {
    println!("cargo::rerun-if-changed=standard");
    let mut modules = unpack().expect("the archive can be read");
    for entry in fs::read_dir(PATCHES).expect("there are patches") {
        let path = entry.expect("a patch can be listed").path();
        let name = path.file_stem().and_then(|stem| stem.to_str()).expect("a patch has a name");
        let (_, source) = modules.get_mut(name).unwrap_or_else(|| panic!("there is no `{name}`"));
        patch(name, source, &fs::read_to_string(&path).expect("a patch can be read"));
    }
    let (mut sources, mut index) = (String::new(), String::from("&[\n"));
    for (name, (is_package, source)) in modules {
        let is_within = |package: &str| format!("{name}.").starts_with(&format!("{package}."));
        let start = sources.len();
        let is_excepted = |entry: &str| entry.strip_prefix('!') == Some(&name);
        let entries = || HOST_MODULES.split_whitespace();
        let needs_host = entries().any(is_within) && !entries().any(is_excepted);
        sources += if needs_host { "" } else { &source };
        let span = (!needs_host).then_some(start..sources.len());
        writeln!(index, "({name:?}, {is_package}, {span:?}),").expect("a string can be written");
    }
    let out = std::env::var("OUT_DIR").expect("Cargo names a directory");
    fs::write(format!("{out}/sources.txt"), sources).expect("the sources can be written");
    fs::write(format!("{out}/index.rs"), index + "]").expect("the index can be written");
}

fn unpack() -> io::Result<Modules> {
    let mut modules = Modules::new();
    for file in Archive::new(GzDecoder::new(fs::File::open(ARCHIVE)?)).entries()? {
        let file = file?;
        let path = file.path()?.to_string_lossy().replace('/', ".");
        let Some(name) = path.strip_suffix(".py") else { continue };
        let package = name.strip_suffix(".__init__");
        let module = (package.is_some(), io::read_to_string(file)?);
        modules.insert(package.unwrap_or(name).to_owned(), module);
    }
    Ok(modules)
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
    for name in patch.lines().filter_map(|it| it.strip_prefix('!')).flat_map(str::split_whitespace)
    {
        for owner in ["self", "other"] {
            *source = bypass(source, owner, name);
        }
    }
    let hidden = patch.lines().filter_map(|line| line.strip_prefix('~'));
    hide(source, &hidden.flat_map(str::split_whitespace).collect::<Vec<_>>());
}

/// Adds two underscores to each of these names, so that a subclass's own attributes do not meet them.
fn hide(source: &mut String, names: &[&str]) {
    let ends_word = |it: char| !it.is_alphanumeric() && it != '_';
    let rename = |piece: &str| match piece.trim_end_matches(ends_word) {
        word if names.contains(&word) => format!("{word}__{}", &piece[word.len()..]),
        _ => piece.to_owned(),
    };
    *source = source.split_inclusive(ends_word).map(rename).collect();
}

/// Turns each `owner.name` into `owner._name__`, which no subclass overrides.
fn bypass(source: &str, owner: &str, name: &str) -> String {
    let public = format!("{owner}.{name}");
    let mut pieces = source.split(&public);
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |done, rest| {
        if rest.starts_with(|it: char| it.is_alphanumeric() || it == '_') {
            done + &public + rest
        } else {
            done + &format!("{owner}._{name}__{rest}")
        }
    })
}
