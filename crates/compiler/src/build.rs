//! Builds a program: runs its top levels in one machine, in Python's order, and freezes what they leave.
//!
//! The machine asks for each module when an `import` first reaches it. So a module ships only if it was
//! imported, or if a function might import it.
//!
//! The modules that only functions name are imported *early*, after the main module's top level, so that
//! no agent has to run their top levels. If one fails there, or changes the state of the program's other
//! modules, the build starts again without running it. Its code ships, and its top level runs in each
//! agent that reaches the `import`, just as it would in Python.

use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use waypoint_machine::bytecode::{Origin, Unit};
use waypoint_machine::{
    Answer, Budget, Failure, MODULES_MAX, Machine, Module, ModuleError, Output, Stop,
};

use crate::imports::Import;
use crate::load::{COMPILED_PRELUDE, Loader, with_deep_stack};
use crate::unit::{Compiled, package_of, parent_of};
use crate::{Diagnostics, Sources, generated, standard};

/// What each module of the library adds to the budget, so that a program's small one cannot break it.
const LIBRARY_BUDGET: Budget = Budget { fuel: 5_000_000, memory_bytes: 1 << 20 };
/// After so many attempts, none of the program's own modules is imported early.
const ATTEMPTS_MAX: usize = 8;
/// The library's functions import these in too many places to tell whether the program will get there.
const ALWAYS_IMPORTED_EARLY: [&str; 3] = ["warnings", "linecache", "copyreg"];
/// A module that mentions one of these may compute the names that it imports.
const COMPUTED_IMPORTS: [&str; 2] = ["__import__", "import_module"];
/// A program that mentions one of these keeps a list of all its classes.
const USES_OF_SUBCLASSES: [&str; 3] = ["__subclasses__", "singledispatch", "singledispatchmethod"];

static PRELUDE: LazyLock<Vec<Module>> = LazyLock::new(|| {
    let build = || -> Result<_, BuildError> {
        let mut machine =
            Machine::top_level(&[], COMPILED_PRELUDE.unit.clone(), Budget::default())?;
        match machine.run() {
            Stop::Built => Ok(machine.freeze()?),
            stop => Err(BuildError::Failed { output: String::new(), failure: failure(stop) }),
        }
    };
    build().unwrap_or_else(|error| panic!("the prelude does not build: {error}"))
});

pub struct Built {
    /// In the order that `Program::link` wants: the prelude first and the main module last.
    pub modules: Vec<Module>,
    /// What the top levels printed.
    pub output: String,
    /// Whether the main module defines a `main` to launch.
    pub has_main: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: std::io::Error },
    /// The first file that has errors, with all of them.
    #[error(transparent)]
    Compile(#[from] Diagnostics),
    /// A top level failed, after printing `output`.
    #[error("{}", failure.traceback)]
    Failed { output: String, failure: Box<Failure> },
    /// The machine refused a module's code, or could not freeze its values.
    #[error(transparent)]
    Module(#[from] ModuleError),
    #[error("{0}")]
    TooLarge(String),
    #[error("cannot start the compiler's thread: {0}")]
    Thread(std::io::Error),
}

/// Compiles one file, and runs nothing.
pub fn compile(file: &str, source: &str) -> Result<Unit, BuildError> {
    with_deep_stack(|| Ok(Loader::new(&Sources::single(file, source))?.main.unit.clone()))
}

pub fn build(sources: &Sources, budget: Budget) -> Result<Built, BuildError> {
    with_deep_stack(|| {
        let mut loader = Loader::new(sources)?;
        let builder = Builder::finished(&mut loader, budget)?;
        Ok(Built {
            modules: builder.freeze()?,
            has_main: builder.machine.has_main(),
            output: builder.output,
        })
    })
}

/// The same program, in which only the library's top levels have run. With `Machine::for_top_level`, a
/// test can then run the program's own one instruction at a time.
pub fn build_library_only(sources: &Sources, budget: Budget) -> Result<Vec<Module>, BuildError> {
    with_deep_stack(|| {
        let mut loader = Loader::new(sources)?;
        let whole = Builder::finished(&mut loader, budget)?;
        let mut builder = Builder::new(&loader, budget)?;
        for compiled in &whole.added[1..] {
            builder.add(compiled.clone())?;
        }
        for unit in whole
            .added
            .iter()
            .map(|it| &it.unit)
            .filter(|it| it.origin != Origin::Program && it.file != "<string>")
        {
            builder
                .call(&mut loader, "_import", &[&unit.name])?
                .map_err(|it| builder.failed(it))?;
        }
        builder.freeze()
    })
}

/// How a run of the machine ended.
type Outcome = Result<(), Box<Failure>>;

/// One attempt at a build.
struct Builder {
    machine: Machine,
    /// The modules that the machine has, with the main one first.
    added: Vec<Arc<Compiled>>,
    output: String,
}

impl Builder {
    fn new(loader: &Loader, budget: Budget) -> Result<Builder, BuildError> {
        loader.bundled.start_imports_of(&loader.main);
        let machine = Machine::top_level(&PRELUDE, loader.main.unit.clone(), budget)?;
        Ok(Builder { machine, added: vec![loader.main.clone()], output: String::new() })
    }

    fn finished(loader: &mut Loader, budget: Budget) -> Result<Builder, BuildError> {
        let mut left_to_agents = BTreeSet::new();
        loop {
            let mut builder = Builder::new(loader, budget)?;
            builder.run(loader)?.map_err(|failure| builder.failed(failure))?;
            match builder.import_early(loader, &left_to_agents)? {
                Some(module) => left_to_agents.insert(module),
                None => return builder.finish(loader).map(|()| builder),
            };
        }
    }

    fn freeze(&self) -> Result<Vec<Module>, BuildError> {
        Ok([PRELUDE.clone(), self.machine.freeze()?].concat())
    }

    fn failed(&self, failure: Box<Failure>) -> BuildError {
        BuildError::Failed { output: self.output.clone(), failure }
    }

    fn run(&mut self, loader: &mut Loader) -> Result<Outcome, BuildError> {
        loop {
            let stop = self.machine.run();
            self.output.extend(self.machine.take_output().into_iter().map(|Output::Text(it)| it));
            match stop {
                Stop::Built => return Ok(Ok(())),
                Stop::Import(module) => loader.load(&module)?.map_or(Ok(()), |it| self.add(it))?,
                stop => return Ok(Err(failure(stop))),
            }
            self.machine.resume(Answer::Done);
        }
    }

    fn call(
        &mut self,
        loader: &mut Loader,
        function: &str,
        arguments: &[&str],
    ) -> Result<Outcome, BuildError> {
        self.machine.call_prelude(function, arguments)?;
        self.run(loader)
    }

    fn add(&mut self, compiled: Arc<Compiled>) -> Result<(), BuildError> {
        if self.added.len() == MODULES_MAX / 2 {
            return Err(BuildError::TooLarge(format!(
                "the program needs over {} modules",
                MODULES_MAX / 2
            )));
        }
        if compiled.unit.origin != Origin::Program {
            self.machine.extend_budget(LIBRARY_BUDGET);
        }
        self.machine.add_module(compiled.unit.clone())?;
        self.added.push(compiled);
        Ok(())
    }

    fn has(&self, module: &str) -> bool {
        module == "builtins" || self.added.iter().any(|it| it.unit.name == module)
    }

    fn own_modules(&self) -> impl Iterator<Item = &Compiled> {
        self.added.iter().map(|it| &**it).filter(|it| it.unit.origin == Origin::Program)
    }

    /// Adds every module that an agent could go on to import. Returns the name of one that must not run
    /// early, if it finds one, and then this attempt is spoiled.
    fn import_early(
        &mut self,
        loader: &mut Loader,
        left_to_agents: &BTreeSet<String>,
    ) -> Result<Option<String>, BuildError> {
        let mut seen = BTreeSet::new();
        loop {
            let mut wanted = self.wanted(loader);
            wanted.retain(|(module, _)| seen.insert(module.clone()));
            if wanted.is_empty() {
                return Ok(None);
            }
            for (module, is_named) in wanted {
                let is_library = standard::owns(&module) || module.starts_with('<');
                let may_run = is_library || is_named && left_to_agents.len() < ATTEMPTS_MAX;
                if !is_library && !loader.is_installed(&module) && !module.contains('.') {
                    // This notes that it is absent.
                    self.call(loader, "_import_early", &[&module])?
                        .map_err(|it| self.failed(it))?;
                } else if !may_run || left_to_agents.contains(&module) {
                    self.add_without_running(loader, &module)?;
                } else if !self.run_early(loader, &module, is_library)? {
                    return Ok(Some(module));
                }
            }
        }
    }

    /// Returns whether that did no harm.
    fn run_early(
        &mut self,
        loader: &mut Loader,
        module: &str,
        is_library: bool,
    ) -> Result<bool, BuildError> {
        let others = self.own_modules().map(|it| it.unit.name.clone());
        let others = Vec::from_iter(others.filter(|it| !is_library && self.machine.has_run(it)));
        let fingerprint =
            |machine: &Machine| (!is_library).then(|| machine.fingerprint_of_state(&others));
        let before = fingerprint(&self.machine);
        match self.call(loader, "_import_early", &[module]) {
            Ok(outcome) => Ok(outcome.is_ok() && fingerprint(&self.machine) == before),
            Err(BuildError::Compile(_) | BuildError::Read { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Adds a module's code, and that of the packages around it.
    fn add_without_running(&mut self, loader: &mut Loader, module: &str) -> Result<(), BuildError> {
        let names = std::iter::successors(Some(module), |it| Some(parent_of(it)));
        for name in names.take_while(|name| !name.is_empty()) {
            match loader.load(name) {
                Ok(Some(compiled)) if !self.has(name) => self.add(compiled)?,
                Err(error) if loader.is_own(name) => return Err(error),
                // A package may hold a file for another version of Python. Importing it is `Unsupported`.
                _ => {}
            }
        }
        Ok(())
    }

    /// The modules that the program might import and has not run, each with whether a statement names it.
    fn wanted(&self, loader: &Loader) -> VecDeque<(String, bool)> {
        let mentioned: BTreeSet<&str> = self.own_modules().flat_map(Compiled::words).collect();
        let (mut wanted, mut packages) = (VecDeque::new(), BTreeSet::new());
        for compiled in &self.added {
            let name = &compiled.unit.name;
            let has_run = self.machine.has_run(name) || name.starts_with('<');
            let can_be_reached = |import: &&Import| match &import.function {
                None => !has_run,
                Some(_) if compiled.unit.origin == Origin::Program => {
                    // One such import could bring in all of `setuptools`, for a case that never arises.
                    let is_unlikely = import.is_fallback || !has_run;
                    !(is_unlikely && is_between_packages(loader, name, &import.module))
                }
                Some(_) if ALWAYS_IMPORTED_EARLY.contains(&&*import.module) => true,
                Some(function) => {
                    mentioned.contains(&**function) && !matches!(&**function, "main" | "test")
                }
            };
            let imports = compiled.imports.iter().filter(can_be_reached);
            let imports = imports.filter(|it| !self.machine.has_run(&it.module));
            let imports =
                imports.filter(|it| !it.may_be_attribute || loader.is_installed(&it.module));
            wanted.extend(imports.map(|it| (it.module.clone(), has_run)));
            if computes_imports(compiled) {
                packages.insert(package_of(&compiled.unit.name));
            }
            if reads_data(compiled) {
                // It may read its own package's files, or those of one that it names.
                let named = BTreeSet::from_iter(compiled.words().chain([&**name]).map(package_of));
                let is_fallback =
                    |name| compiled.imports.iter().any(|it| it.is_fallback && it.module == name);
                for package in
                    named.into_iter().filter(|it| loader.is_package(it) && !is_fallback(*it))
                {
                    wanted.extend([
                        (package.to_owned(), true),
                        (generated::data_module(package), true),
                    ]);
                }
            }
        }
        // A package that computes the names that it imports can need any of its modules.
        let mut inside: Vec<String> = packages.into_iter().map(str::to_owned).collect();
        while let Some(package) = inside.pop().filter(|_| wanted.len() < MODULES_MAX) {
            let children = loader
                .children(&package)
                .into_iter()
                .filter(|it| !matches!(&**it, "test" | "tests"));
            let children = Vec::from_iter(children.map(|child| format!("{package}.{child}")));
            wanted.extend(children.iter().map(|module| (module.clone(), false)));
            inside.extend(children);
        }
        wanted
    }

    fn finish(&mut self, loader: &mut Loader) -> Result<(), BuildError> {
        self.machine.extend_budget(LIBRARY_BUDGET);
        if !self.own_modules().flat_map(Compiled::words).any(|it| USES_OF_SUBCLASSES.contains(&it))
        {
            self.call(loader, "_forget_classes", &[])?.map_err(|it| self.failed(it))?;
        }
        self.note_installed(loader)
    }

    /// Lets an agent tell a module that is not installed from one that did not ship.
    fn note_installed(&mut self, loader: &mut Loader) -> Result<(), BuildError> {
        let packages = self.added.iter().filter(|it| it.defines.contains("__path__"));
        let mut packages = Vec::from_iter(packages.map(|it| it.unit.name.clone()));
        packages.extend(self.own_modules().any(computes_imports).then(String::new));
        for package in packages {
            let mut missing = loader.children(&package);
            missing.retain(|child| !self.has(format!("{package}.{child}").trim_start_matches('.')));
            let arguments =
                Vec::from_iter(std::iter::once(&package).chain(&missing).map(String::as_str));
            self.call(loader, "_note_installed", &arguments)?.map_err(|it| self.failed(it))?;
        }
        Ok(())
    }
}

/// Whether an installed package imports another.
fn is_between_packages(loader: &Loader, importer: &str, imported: &str) -> bool {
    let (from, to) = (package_of(importer), package_of(imported));
    from != to
        && importer != loader.main.unit.name
        && !standard::owns(to)
        && loader.is_installed(to)
        && !loader.is_own(from)
}

fn computes_imports(compiled: &Compiled) -> bool {
    compiled.unit.origin == Origin::Program
        && compiled.words().any(|it| COMPUTED_IMPORTS.contains(&it))
}

fn reads_data(compiled: &Compiled) -> bool {
    let is_reader = |import: &Import| matches!(&*import.module, "importlib.resources" | "pkgutil");
    compiled.unit.origin == Origin::Program && compiled.imports.iter().any(is_reader)
}

fn failure(stop: Stop) -> Box<Failure> {
    let Stop::Failed(failure) = stop else {
        let message = "the top level stopped before its end";
        return Box::new(Failure {
            kind: "RuntimeError".into(),
            message: message.into(),
            traceback: format!("RuntimeError: {message}\n"),
            is_exception: true,
            ..Failure::default()
        });
    };
    failure
}
