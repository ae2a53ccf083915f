//! Compiles one file.

use std::collections::BTreeSet;

use waypoint_machine::bytecode::{Constant, Origin, Unit};

use crate::diagnostic::Reporter;
use crate::imports::{self, Import};
use crate::{BuildError, Diagnostics, data_readers, generate, parse, scope, subset};

pub struct Compiled {
    pub unit: Unit,
    /// The globals that it assigns.
    pub defines: BTreeSet<String>,
    pub imports: Vec<Import>,
    /// The directories that its functions might add to `sys.path`.
    pub search_paths: Option<BTreeSet<String>>,
    /// The packages whose data files it asks for, if it imports a module that can read them.
    pub asked_data: Option<BTreeSet<String>>,
    /// Whether it gives `rebind` or `resource` the argument `decimals` by position.
    passes_decimals: bool,
    pub warnings: Diagnostics,
}

#[derive(Clone, Copy)]
pub struct File<'a> {
    /// The name by which it is imported.
    pub module: &'a str,
    /// Its `__name__`.
    pub own_name: &'a str,
    pub name: &'a str,
    pub source: &'a str,
    pub origin: Origin,
    pub is_own: bool,
    pub is_package: bool,
    pub mode: Mode,
    /// The prelude's globals, or `None` for the prelude itself.
    pub prelude: Option<&'a BTreeSet<String>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Module,
    /// Its top level takes the mappings in which its global and its local names are kept.
    Exec,
    /// The same for one expression, whose value it returns.
    Eval,
}

impl File<'_> {
    /// Its `__package__`.
    pub fn package(&self) -> &str {
        if self.mode != Mode::Module {
            ""
        } else if self.is_package {
            self.module
        } else {
            parent_of(self.module)
        }
    }
}

impl Compiled {
    /// The names and strings in its code.
    pub fn words(&self) -> impl Iterator<Item = &str> {
        let constants = self.unit.codes.iter().flat_map(|code| &code.constants);
        let texts = constants.filter_map(|constant| match constant {
            Constant::Str(text) | Constant::Builtin(text) => Some(text),
            _ => None,
        });
        texts
            .chain(&self.unit.globals)
            .map(String::as_str)
            .chain(self.passes_decimals.then_some("decimals"))
    }
}

pub fn compile(file: &File) -> Result<Compiled, BuildError> {
    if file.origin == Origin::Program {
        parse::check_size(file.name, file.source, file.is_own)?;
    }
    let source = parse::normalize(file.source);
    let mut reporter = Reporter::new(file.name, &source);
    let body = parse::parse(&mut reporter, file.origin != Origin::Program)?.body;
    let gaps = subset::check(&body, file.is_own, &mut reporter);
    let scopes = scope::analyse(&body, file, &mut reporter);
    let unit = generate::unit(&body, file, &scopes, &gaps, &mut reporter);
    reporter.verdict()?;
    let defines = scopes[scope::MODULE].bound.keys().cloned().collect();
    let mut imports = imports::list(&body, file.package());
    if file.origin == Origin::Program && !file.is_own {
        imports.extend(imports::by_calls(&body));
    }
    let search_paths = if file.is_own { imports::search_paths(&body) } else { None };
    let passes_decimals = file.origin == Origin::Program && imports::passes_decimals(&body);
    let is_reader = |import: &Import| matches!(&*import.module, "importlib.resources" | "pkgutil");
    let asked_data = (file.origin == Origin::Program && imports.iter().any(is_reader))
        .then(|| data_readers::asked_packages(&body));
    Ok(Compiled {
        unit,
        defines,
        imports,
        search_paths,
        asked_data,
        passes_decimals,
        warnings: reporter.take_warnings(),
    })
}

/// The `a` of `a.b.c`.
pub fn package_of(module: &str) -> &str {
    module.split_once('.').map_or(module, |(package, _)| package)
}

/// The `a.b` of `a.b.c`. It is empty for `a`.
pub fn parent_of(module: &str) -> &str {
    module.rsplit_once('.').map_or("", |(parent, _)| parent)
}
