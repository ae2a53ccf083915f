//! The modules that come with Waypoint: our own library, and CPython's source for the rest.
//!
//! The sources are constants of the binary, so they take no memory until a build reads them.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

use waypoint_machine::bytecode::Origin;
use waypoint_machine::library_source;

use crate::unit::package_of;

static SOURCES: &str = include_str!(concat!(env!("OUT_DIR"), "/sources.txt"));
/// Each module's name, whether it is a package, and where its source is, unless it needs the host.
static INDEX: &[(&str, bool, Option<Range<usize>>)] =
    include!(concat!(env!("OUT_DIR"), "/index.rs"));
const NAMES: &str = include_str!("../standard/names.txt");

/// Ends the name of a second instance of one of CPython's modules. See `_take_copy` in the prelude.
pub const COPY: &str = "<copy>";

pub struct Bundled {
    pub source: Cow<'static, str>,
    pub origin: Origin,
    pub is_package: bool,
    /// Using any of its names is `Unsupported`.
    pub is_stub: bool,
}

/// Whether the module is ours to supply, if it exists at all.
pub fn owns(module: &str) -> bool {
    let top = package_of(module.trim_end_matches(COPY));
    is_in_cpython(top) || find(top).is_some()
}

pub fn is_in_cpython(module: &str) -> bool {
    static SET: LazyLock<BTreeSet<&str>> = LazyLock::new(|| NAMES.split_whitespace().collect());
    SET.contains(module)
}

pub fn find(module: &str) -> Option<Bundled> {
    if let Some(original) = module.strip_suffix(COPY) {
        return find(original).filter(|it| it.origin == Origin::Standard && !it.is_package);
    }
    // `gettext` needs the names of locales, which our own `locale` lacks.
    let entry = entry(if module == "_cpython_locale" { "locale" } else { module });
    let is_package = entry.is_some_and(|(_, is_package, _)| *is_package);
    let (source, origin) = match (library_source(module), entry) {
        // Unlike those of other C modules, its classes can be changed.
        (Some(source), _) if module == "_ast" => (source, Origin::Standard),
        (Some(source), _) => (source, Origin::Library),
        (None, Some((_, _, Some(span)))) => (&SOURCES[span.clone()], Origin::Standard),
        // CPython's own modules do without a private C module if they cannot import it.
        (None, None) if module.starts_with('_') || !is_in_cpython(module) => return None,
        (None, _) => {
            // Programs rely on its importing these.
            let imports = if module == "urllib.request" {
                "from . import error, parse, response\n"
            } else {
                ""
            };
            let source = format!("{imports}__getattr__ = _stub_getattr(__name__)").into();
            return Some(Bundled { source, origin: Origin::Library, is_package, is_stub: true });
        }
    };
    Some(Bundled { source: source.into(), origin, is_package, is_stub: false })
}

/// The last parts of the names of the modules in a package, or with an empty name, of those in none.
pub fn children(package: &str) -> Vec<String> {
    let names = INDEX.iter().map(|(name, ..)| *name).chain(NAMES.split_whitespace());
    let parts = names.map(|name| name.rsplit_once('.').unwrap_or(("", name)));
    parts.filter(|(parent, _)| *parent == package).map(|(_, last)| last.to_owned()).collect()
}

fn entry(module: &str) -> Option<&'static (&'static str, bool, Option<Range<usize>>)> {
    INDEX.binary_search_by_key(&module, |(name, ..)| name).ok().map(|at| &INDEX[at])
}

#[cfg(test)]
mod tests {
    /// See `standard/README.md`.
    #[test]
    fn every_finalizer_has_a_patch() {
        assert!(!super::SOURCES.contains("def __del__"));
    }
}
