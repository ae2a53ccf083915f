//! Tells which installed packages cannot do without a C extension.
//!
//! Such a package counts as not installed, so none of it runs or ships. Left to fail by itself, it would reach for the host
//! to explain the failure, as `numpy` does, and the program could not catch that.

use waypoint_machine::Budget;

use crate::build::Builder;
use crate::load::Loader;
use crate::sources::{Located, Location};
use crate::{BuildError, Sources, standard};

/// Bounds a walk through a cycle of symbolic links.
const PACKAGES_SEARCHED_MAX: usize = 1000;

/// The first time that a build meets a package with an extension, imports it alone in a machine that is thrown away.
pub fn examine(loader: &mut Loader, package: &str) -> Result<(), BuildError> {
    if package.starts_with('<') || standard::owns(package) || !loader.begin_examining(package) {
        return Ok(());
    }
    let Some(Located::Package(at)) = loader.sources.locate(package) else { return Ok(()) };
    if at.is_own() || !has_extension(loader.sources, at) {
        return Ok(());
    }
    let (refused, has_run_out) = (loader.extensions_refused, loader.has_run_out);
    let outcome = Builder::new(loader, Budget::default())?.call(loader, "_import", &[package]);
    if matches!(outcome, Ok(Err(_))) && loader.extensions_refused > refused {
        loader.refuse_package(package);
    }
    loader.has_run_out = has_run_out;
    Ok(())
}

fn has_extension(sources: &Sources, package: Location) -> bool {
    let mut waiting = vec![package];
    for _ in 0..PACKAGES_SEARCHED_MAX {
        let Some(directory) = waiting.pop() else { break };
        for name in sources.list(&directory) {
            let inner = directory.join(&name);
            if name.ends_with(".so") {
                return true;
            }
            let may_be_package = !name.contains('.') && !matches!(&*name, "tests" | "__pycache__");
            if may_be_package && sources.is_file(&inner.join("__init__.py")) {
                waiting.push(inner);
            }
        }
    }
    false
}
