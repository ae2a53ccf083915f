//! Builds a program, for the commands that start agents.

use std::path::{Path, PathBuf};

use waypoint_client::api::PROGRAM_BYTES_MAX;
use waypoint_compiler::{Archive, BuildError, Built, Sources};
use waypoint_machine::Budget;

use crate::error::Error;

/// Where a program's imports are looked for, after its own directory.
#[derive(clap::Args)]
pub struct ImportPaths {
    /// Also import from this directory or zip file, before the active virtual environment. May be repeated
    #[arg(long = "import-path", value_name = "DIR")]
    directories: Vec<PathBuf>,
}

impl ImportPaths {
    pub fn sources(&self, file: &Path) -> Result<Sources, Error> {
        if let Some(missing) = self.directories.iter().find(|it| !can_import_from(it)) {
            return Err(Error::Input(format!(
                "--import-path {} is not a directory or a zip file",
                missing.display()
            )));
        }
        let environment = std::env::var_os("VIRTUAL_ENV").filter(|root| !root.is_empty());
        let installed = environment.map(|root| installed_in(Path::new(&root))).unwrap_or_default();
        // As in CPython, the imports of a symbolic link are looked for beside its target.
        let target = file.canonicalize().ok().filter(|_| file.is_symlink());
        let file = target.as_deref().unwrap_or(file);
        Ok(Sources::at(file).with_import_paths(self.directories.iter().cloned().chain(installed)))
    }
}

/// A virtual environment's `site-packages`, and the directories that its `.pth` files add.
fn installed_in(environment: &Path) -> Vec<PathBuf> {
    let entries = |directory: &Path| {
        let mut paths = Vec::from_iter(
            directory.read_dir().into_iter().flatten().flatten().map(|it| it.path()),
        );
        paths.sort();
        paths
    };
    let mut directories = Vec::new();
    for packages in entries(&environment.join("lib")).iter().map(|it| it.join("site-packages")) {
        directories.push(packages.clone());
        for file in entries(&packages).iter().filter(|it| it.to_string_lossy().ends_with(".pth")) {
            let lines = std::fs::read_to_string(file).unwrap_or_default();
            let lines = lines.split(['\r', '\n']).map(str::trim_end).filter(|it| !it.is_empty());
            directories.extend(lines.map(|it| packages.join(it)));
        }
    }
    directories.retain(|it| can_import_from(it));
    directories
}

fn can_import_from(path: &Path) -> bool {
    path.is_dir() || Archive::at(path).is_some()
}

/// Gives `print` what the top levels printed, even if one of them failed.
pub fn build(
    sources: &Sources,
    budget: Budget,
    print: impl FnOnce(&str) -> Result<(), Error>,
) -> Result<Built, Error> {
    let built = waypoint_compiler::build(sources, budget);
    if let Ok(Built { output, .. }) | Err(BuildError::Failed { output, .. }) = &built {
        print(output)?;
    }
    Ok(built?)
}

pub fn lacks_main(file: &Path) -> Error {
    Error::Input(format!("{} has no `main` for an agent to start in: define one", file.display()))
}

/// Builds a program that has a `main`. What its top level prints goes to standard error.
pub fn build_to_launch(
    file: &Path,
    sources: &Sources,
    budget: &crate::budget::BudgetOptions,
) -> Result<Built, Error> {
    let built = build(sources, budget.top_level_budget(), |printed| {
        printed.lines().for_each(crate::output::note);
        Ok(())
    })?;
    if !built.has_main {
        return Err(lacks_main(file));
    }
    let bytes: usize = built.modules.iter().map(|module| module.bytes().len()).sum();
    if bytes > PROGRAM_BYTES_MAX {
        let remedy = "keep large data in a table, or make it in `main`";
        return Err(Error::Input(format!(
            "a built program may have {PROGRAM_BYTES_MAX} bytes, not {bytes}: {remedy}"
        )));
    }
    Ok(built)
}

/// Builds a program that has a `main`, and gives it to the cluster.
pub async fn upload(
    client: &waypoint_client::Client,
    file: &Path,
    imports: &ImportPaths,
    budget: &crate::budget::BudgetOptions,
) -> Result<waypoint_client::Program, Error> {
    let sources = imports.sources(file)?.with_older_nodes(client.may_have_older_nodes().await);
    Ok(client.put_program(&build_to_launch(file, &sources, budget)?.modules).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_file_is_read_as_the_python_client_reads_it() {
        let environment = tempfile::tempdir().unwrap();
        let packages = environment.path().join("lib/python3.11/site-packages");
        std::fs::create_dir_all(packages.join("more")).unwrap();
        std::fs::write(packages.join(".pth"), "missing\rmore\r").unwrap();
        assert_eq!(installed_in(environment.path()), [packages.clone(), packages.join("more")]);
    }
}
