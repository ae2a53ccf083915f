//! `waypoint check`: builds a program as `launch` does, and warns of what its functions cannot do.

use std::io::Write;
use std::path::PathBuf;

use crate::budget::BudgetOptions;
use crate::error::Error;
use crate::program::{ImportPaths, build_to_launch};

#[derive(clap::Args)]
pub struct Check {
    /// The program's main file
    file: PathBuf,
    #[command(flatten)]
    imports: ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
    /// Print the built program, for python/waypoint/client/prebuilt.py
    #[arg(long, hide = true)]
    print_built: bool,
    /// With --print-built: the cluster may have nodes of release 0.4. That release ignores the variable, and would refuse the option
    #[arg(long, hide = true, env = "WAYPOINT_FOR_OLDER_NODES")]
    for_older_nodes: bool,
}

impl Check {
    pub fn run(self) -> Result<(), Error> {
        if self.print_built {
            return self.print_built();
        }
        let note = |text: String| text.lines().for_each(crate::output::note);
        let checked = waypoint_compiler::check(&self.imports.sources(&self.file)?);
        checked.iter().flatten().for_each(|warnings| note(warnings.to_string()));
        build_to_launch(&self.file, &self.imports.sources(&self.file)?, &self.budget)?;
        // The build did not meet this mistake, so it is in a function, and `launch` would go on.
        if let Err(mistake) = checked {
            note(mistake.to_string());
        }
        Ok(())
    }

    /// Prints a line of JSON, and then the bytes of each module.
    fn print_built(&self) -> Result<(), Error> {
        let sources = self.imports.sources(&self.file)?.with_older_nodes(self.for_older_nodes);
        let (modules, problem) =
            match waypoint_compiler::build(&sources, self.budget.top_level_budget()) {
                Ok(built) => (built.modules, None),
                Err(error) => (Vec::new(), Some(error.to_string())),
            };
        let sizes = Vec::from_iter(modules.iter().map(|it| it.bytes().len()));
        let looked_at = sources.looked_at();
        let looked_at = Vec::from_iter(looked_at.iter().map(|it| it.to_string_lossy()));
        let head = serde_json::json!({"problem": problem, "sizes": sizes, "looked_at": looked_at});
        let mut out = std::io::stdout().lock();
        writeln!(out, "{head}")
            .and_then(|()| modules.iter().try_for_each(|it| out.write_all(it.bytes())))
            .and_then(|()| out.flush())
            .map_err(Error::Output)
    }
}
