//! Finds what is wrong with a program without running any of it.

use std::collections::BTreeSet;

use waypoint_machine::bytecode::Origin;

use crate::diagnostic::{Kind, Reporter};
use crate::imports::Import;
use crate::load::{Loader, with_deep_stack};
use crate::unit::{Compiled, package_of, parent_of};
use crate::{BuildError, Diagnostics, Sources, standard};

/// These can be imported and partly used.
const MOSTLY_FOR_THE_HOST: [&str; 7] =
    ["os", "threading", "pathlib", "shutil", "tempfile", "glob", "fileinput"];

/// Compiles the files in the program's own directory that its imports name. Returns their warnings.
pub fn check(sources: &Sources) -> Result<Vec<Diagnostics>, BuildError> {
    with_deep_stack(|| {
        let mut loader = Loader::new(sources)?;
        let mut seen = BTreeSet::from([loader.main.unit.name.clone()]);
        let (mut waiting, mut warnings) = (vec![loader.main.clone()], Vec::new());
        while let Some(compiled) = waiting.pop() {
            for import in &compiled.imports {
                let names = std::iter::successors(Some(&*import.module), |it| Some(parent_of(it)));
                for name in names.take_while(|name| !name.is_empty()) {
                    if seen.insert(name.to_owned()) && loader.is_own(name) {
                        waiting.extend(
                            loader.load(name)?.filter(|it| it.unit.origin == Origin::Program),
                        );
                    }
                }
            }
            check_names_from_waypoint(&mut loader, &compiled)?;
            warnings
                .extend(Some(all_warnings(&loader, &compiled)).filter(|it| !it.errors.is_empty()));
        }
        Ok(warnings)
    })
}

fn check_names_from_waypoint(loader: &mut Loader, compiled: &Compiled) -> Result<(), BuildError> {
    let mut reporter = Reporter::new(&compiled.unit.file, &compiled.unit.source);
    for import in compiled.imports.iter().filter(|it| !it.is_guarded && !it.is_conditional) {
        if let Some(name) =
            import.module.strip_prefix("waypoint.").filter(|it| !it.starts_with(['*', '_']))
            && loader.load("waypoint")?.is_some_and(|it| !it.defines.contains(name))
        {
            let remedy = "check its spelling in docs/language.md";
            reporter.report(
                Kind::ImportError,
                import.at,
                format!("the module `waypoint` has no `{name}`"),
                remedy,
            );
        }
    }
    Ok(reporter.verdict()?)
}

fn all_warnings(loader: &Loader, compiled: &Compiled) -> Diagnostics {
    let mut reporter = Reporter::new(&compiled.unit.file, &compiled.unit.source);
    for import in compiled.imports.iter().filter(|import| !import.may_be_attribute) {
        if let Some((construct, remedy)) = problem(loader, import) {
            reporter.warn(import.at, construct, remedy);
        }
    }
    let mut warnings = reporter.take_warnings();
    warnings.errors.extend(compiled.warnings.errors.iter().cloned());
    warnings.errors.sort_by_key(|warning| warning.span.start);
    warnings
}

fn problem(loader: &Loader, import: &Import) -> Option<(String, &'static str)> {
    let (module, top) = (import.module.as_str(), package_of(&import.module));
    let no_host = "an agent has no files, sockets, threads or processes: pass data as arguments, or keep it in a table";
    if standard::find(module).is_some_and(|it| it.is_stub) {
        Some((format!("using the module `{module}`"), no_host))
    } else if MOSTLY_FOR_THE_HOST.contains(&top) {
        Some((format!("using the parts of `{top}` that reach the host"), no_host))
    } else if !import.is_guarded && !loader.is_installed(top) && !matches!(top, "__main__") {
        let remedy = "install it in the active virtual environment, or give its directory with `--import-path`";
        Some((format!("the module `{top}`, which is not installed"), remedy))
    } else {
        None
    }
}
