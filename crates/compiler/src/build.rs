//! Builds a program: runs its top levels in one machine, in Python's order, and freezes what they leave.
//!
//! The machine asks for each module when an `import` first reaches it. So a module ships only if it was
//! imported, or if a function might import it.
//!
//! A module of the program that only a function imports is *late*. Its code ships, and its top level runs in
//! each agent that reaches the `import`, just as it would in Python. An agent has no compiler and no files, so
//! the build first *rehearses* the late modules in a machine that it throws away, to learn what they ask for.
//! Large data that they make there ships too, so that an agent which makes the same need not carry it.
//!
//! Two kinds of module are run *early*, after the main module's top level, to spare the agents that work:
//! the library's, and those that can neither see nor change anything outside themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use waypoint_machine::bytecode::{Op, Origin, Unit};
use waypoint_machine::{
    Answer, BUDGET_EXCEEDED, Budget, Failure, MODULES_MAX, Machine, Module, ModuleError, Output,
    Stop,
};

use crate::imports::Import;
use crate::load::{COMPILED_PRELUDE, Loader, with_deep_stack};
use crate::unit::{Compiled, package_of, parent_of};
use crate::{Diagnostics, Sources, generated, standard, trials};

/// What each module of the library adds to the budget, so that a program's small one cannot break it.
const LIBRARY_BUDGET: Budget = Budget { fuel: 5_000_000, memory_bytes: 1 << 20 };
/// A cluster accepts little more than this, so a larger program ships only some of the twins of its late modules' data.
const WITH_TWINS_BYTES_MAX: usize = 29 << 20;
/// A rehearsal runs no more of the program's own modules once so many have exhausted the budget.
const RUNAWAYS_MAX: usize = 8;
/// The build answers so many questions about directories that an agent may add to `sys.path`.
const SEARCHES_MAX: usize = 1000;
/// Besides `import`, these are the ways in which a module can reach something outside itself.
const WAYS_OUT: [&str; 6] = ["__import__", "__builtins__", "print", "compile", "eval", "exec"];
/// No program can change these modules, and they keep no state.
const STATELESS: [&str; 5] = ["__future__", "math", "cmath", "itertools", "dataclasses"];
/// The library's functions import these in too many places to tell whether the program will get there.
const ALWAYS_IMPORTED_EARLY: [&str; 3] = ["warnings", "linecache", "copyreg"];
/// The library's functions that import something, and that a program reaches without naming them. Each is given with its
/// module, and with the word by which a program reaches it, unless most uses of the module can.
const REACHED_INDIRECTLY: [(&str, &str, Option<&str>); 26] = [
    ("argparse", "_copy_items", None),
    ("argparse", "_fill_text", None),
    ("argparse", "_split_lines", None),
    ("collections", "most_common", Some("statistics")),
    ("copyreg", "pickle_union", Some("deepcopy")),
    ("email.message", "MIMEPart", None),
    ("email.message", "as_string", None),
    ("functools", "singledispatch", Some("singledispatchmethod")),
    ("gettext", "_expand_lang", Some("translation")),
    ("gettext", "_parse", Some("translation")),
    ("gettext", "c2py", Some("translation")),
    ("gettext", "translation", None),
    ("gzip", "read", None),
    ("http.cookies", "_getdate", None),
    ("ipaddress", "_BaseAddress", None),
    ("random", "seed", Some("Random")),
    ("re._parser", "_class_escape", None),
    ("re._parser", "_escape", None),
    ("tarfile", "gzopen", None),
    ("urllib.parse", "_checknetloc", None),
    ("uuid", "_random_getnode", Some("getnode")),
    ("xml.dom.pulldom", "startDocument", None),
    ("xml.dom.xmlbuilder", "_parse_bytestream", Some("DOMBuilder")),
    ("xml.etree.ElementTree", "XMLParser", None),
    ("zoneinfo._common", "load_tzdata", None),
    ("xml.sax", "_create_parser", None),
];
/// What the library imports without a statement: the importer, a word by which a program gets there, and the module.
const IMPORTED_BY_CALL: [(&str, &str, &str); 19] = [
    ("builtins", "__reduce__", "copyreg"),
    ("builtins", "__reduce_ex__", "copyreg"),
    ("builtins", "idna", "encodings.idna"),
    ("builtins", "idna", "encodings.punycode"),
    ("builtins", "punycode", "encodings.punycode"),
    ("codecs", "base64", "encodings.base64_codec"),
    ("codecs", "base64_codec", "encodings.base64_codec"),
    ("codecs", "hex", "encodings.hex_codec"),
    ("codecs", "hex_codec", "encodings.hex_codec"),
    ("codecs", "rot13", "encodings.rot_13"),
    ("codecs", "rot_13", "encodings.rot_13"),
    ("codecs", "zlib", "encodings.zlib_codec"),
    ("codecs", "zlib_codec", "encodings.zlib_codec"),
    ("importlib.metadata", "entry_points", "<entry points>"),
    ("six", "HTMLInputStream", "urllib.response"),
    ("sys", "__excepthook__", "traceback"),
    ("sys", "excepthook", "traceback"),
    ("waypoint", "decimals", "decimal"),
    ("xml.dom.domreg", "getDOMImplementation", "xml.dom.minidom"),
];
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
    /// Whether a module that only a function imports exhausted the budget, so that a larger budget may give
    /// another program.
    pub has_run_out: bool,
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
        let mut builder = Builder::finished(&mut loader, budget)?;
        let built = builder.built(&mut loader)?;
        let found = trials::run(builder, &mut loader);
        if found.is_empty() {
            return Ok(built);
        }
        // The program may never need what trials have found, so that must not make it too large.
        let fuller = Builder::built_with(found, &mut loader, budget);
        Ok(fuller
            .ok()
            .filter(|it| total_bytes(&it.modules) <= WITH_TWINS_BYTES_MAX)
            .unwrap_or(built))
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
            builder.must_call(&mut loader, "_import", &[&unit.name])?;
        }
        builder.freeze()
    })
}

/// How a run of the machine ended.
type Outcome = Result<(), Box<Failure>>;

/// As much as a launch may print.
const OUTPUT_BYTES_MAX: usize = 64 << 20;

/// One attempt at a build.
pub(crate) struct Builder {
    pub machine: Machine,
    /// The modules that the machine has, with the main one first.
    pub added: Vec<Arc<Compiled>>,
    output: String,
    /// The modules that were asked for and are not installed.
    absent: BTreeSet<String>,
    /// The program's own modules that a rehearsal has begun to run, each with whether all went well.
    rehearsed: BTreeMap<String, bool>,
}

/// A module that the program might import.
struct Wanted {
    module: String,
    /// Whether to try running it. It is not tried if only a computed name could lead to it.
    is_named: bool,
    /// It is in a branch that a rehearsal did not take, and may be for another version of Python.
    is_optional: bool,
}

impl Builder {
    pub fn new(loader: &Loader, budget: Budget) -> Result<Builder, BuildError> {
        loader.bundled.start_imports_of(&loader.main);
        let mut machine = Machine::top_level(&PRELUDE, loader.main.unit.clone(), budget)?;
        if loader.sources.may_meet_older_nodes {
            machine.expect_older_nodes();
        }
        Ok(Builder {
            machine,
            added: vec![loader.main.clone()],
            output: String::new(),
            absent: BTreeSet::new(),
            rehearsed: BTreeMap::new(),
        })
    }

    /// A builder in which the main module's top level has run.
    fn started(loader: &mut Loader, budget: Budget) -> Result<Builder, BuildError> {
        let mut builder = Builder::new(loader, budget)?;
        builder.run(loader)?.map_err(|failure| builder.failed(failure))?;
        Ok(builder)
    }

    fn finished(loader: &mut Loader, budget: Budget) -> Result<Builder, BuildError> {
        let mut rehearsal = Builder::started(loader, budget)?;
        let mut failing = rehearsal.rehearse(loader, budget)?;
        if failing.is_empty() && rehearsal.rehearsed.is_empty() {
            return rehearsal.finish(loader).map(|()| rehearsal);
        }
        let Builder { mut machine, added, absent, rehearsed, .. } = rehearsal;
        let late = added.iter().filter(|it| rehearsed.contains_key(&it.unit.name));
        let late = late.filter(|it| !(rehearsed[&it.unit.name] && is_self_contained(it)));
        let late = BTreeSet::from_iter(late.map(|it| &*it.unit.name));
        let twins = machine.twins(|name| late.contains(name))?;
        drop(machine);
        loop {
            let mut builder = Builder::started(loader, budget)?;
            match builder.add_as_rehearsed(loader, &added, &rehearsed, &failing)? {
                Some(module) => failing.insert(module),
                None => {
                    for module in &absent {
                        builder.must_call(loader, "_find_or_request", &[module])?;
                    }
                    builder.finish(loader)?;
                    twins.into_iter().try_for_each(|it| builder.machine.add_twins(it))?;
                    return Ok(builder);
                }
            };
        }
    }

    fn freeze(&self) -> Result<Vec<Module>, BuildError> {
        Ok([PRELUDE.clone(), self.machine.freeze()?].concat())
    }

    fn built(&mut self, loader: &mut Loader) -> Result<Built, BuildError> {
        let mut modules = self.freeze()?;
        // Twins differ in size, so each attempt keeps fewer of them than its excess suggests, and the last keeps none.
        for percent in [95, 80, 50, 0] {
            let bytes = total_bytes(&modules);
            if bytes <= WITH_TWINS_BYTES_MAX {
                break;
            }
            let kept = percent * WITH_TWINS_BYTES_MAX / bytes;
            self.must_call(loader, "_keep_twins", &[&kept.to_string()])?;
            modules = self.freeze()?;
        }
        let (has_main, has_run_out) = (self.machine.has_main(), loader.has_run_out);
        Ok(Built { modules, has_main, has_run_out, output: self.output.clone() })
    }

    /// Builds the program again, with the texts and the modules that [`trials`] have found.
    fn built_with(
        found: Vec<Arc<Compiled>>,
        loader: &mut Loader,
        budget: Budget,
    ) -> Result<Built, BuildError> {
        let (texts, modules): (Vec<_>, _) = found.into_iter().partition(|it| is_text(it));
        loader.found_by_trials = modules.iter().map(|it| it.unit.name.clone()).collect();
        let mut builder = Builder::finished(loader, budget)?;
        for text in texts {
            if !builder.has(&text.unit.name) {
                builder.add(text)?;
            }
        }
        builder.built(loader)
    }

    fn failed(&self, failure: Box<Failure>) -> BuildError {
        BuildError::Failed { output: self.output.clone(), failure }
    }

    fn run(&mut self, loader: &mut Loader) -> Result<Outcome, BuildError> {
        loop {
            let stop = self.machine.run();
            self.output.extend(self.machine.take_output().into_iter().map(|Output::Text(it)| it));
            // The output has left the machine, so the machine's budget no longer bounds it.
            if self.output.len() > OUTPUT_BYTES_MAX {
                let message = format!("the top levels print over {} MiB", OUTPUT_BYTES_MAX >> 20);
                return Err(BuildError::TooLarge(message));
            }
            match stop {
                Stop::Built => return Ok(Ok(())),
                Stop::Import(module) => match loader.load(&module)? {
                    Some(compiled) => self.add(compiled)?,
                    None => drop(self.absent.insert(module)),
                },
                stop => {
                    let failure = failure(stop);
                    loader.has_run_out |= failure.kind == BUDGET_EXCEEDED;
                    return Ok(Err(failure));
                }
            }
            self.machine.resume(Answer::Done);
        }
    }

    pub fn call(
        &mut self,
        loader: &mut Loader,
        function: &str,
        arguments: &[&str],
    ) -> Result<Outcome, BuildError> {
        self.machine.call_prelude(function, arguments)?;
        self.run(loader)
    }

    fn must_call(
        &mut self,
        loader: &mut Loader,
        function: &str,
        arguments: &[&str],
    ) -> Result<(), BuildError> {
        self.call(loader, function, arguments)?.map_err(|it| self.failed(it))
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

    /// Adds every module that an agent could go on to import, and runs those that a statement names. Returns
    /// the ones that failed.
    fn rehearse(
        &mut self,
        loader: &mut Loader,
        budget: Budget,
    ) -> Result<BTreeSet<String>, BuildError> {
        let (mut seen, mut failing, mut runaways) = (BTreeSet::new(), BTreeSet::new(), 0);
        loop {
            let mut wanted = self.wanted(loader);
            wanted.retain(|it| seen.insert(it.module.clone()));
            if wanted.is_empty() {
                return Ok(failing);
            }
            for Wanted { module, is_named, is_optional } in wanted {
                let is_absent = !module.contains('.') && !loader.is_installed(&module);
                if is_library(&module) || is_absent || is_named && runaways < RUNAWAYS_MAX {
                    let outcome = self.rehearse_one(loader, &module, budget)?;
                    let Err(failure) = outcome else { continue };
                    runaways += usize::from(failure.kind == BUDGET_EXCEEDED);
                    failing.insert(module.clone());
                }
                // Tables that nothing names could make the program too large for a cluster.
                if !is_named && !is_library(&module) && loader.is_large(&module) {
                    continue;
                }
                match self.add_without_running(loader, &module) {
                    Err(BuildError::Compile(_) | BuildError::Read { .. }) if is_optional => {}
                    added => added?,
                }
            }
        }
    }

    fn rehearse_one(
        &mut self,
        loader: &mut Loader,
        module: &str,
        budget: Budget,
    ) -> Result<Outcome, BuildError> {
        let running = |builder: &Builder| {
            let names = builder.own_modules().map(|it| it.unit.name.clone());
            BTreeSet::from_iter(names.filter(|it| builder.machine.has_run(it)))
        };
        let before = running(self);
        self.machine.refuel(self.machine.fuel_left().max(budget.fuel));
        let outcome = match self.call(loader, "_import_early", &[module]) {
            Err(BuildError::Compile(_) | BuildError::Read { .. }) => Err(Box::default()),
            outcome => outcome?,
        };
        for name in running(self).difference(&before) {
            self.rehearsed.insert(name.clone(), outcome.is_ok());
        }
        Ok(outcome)
    }

    /// Adds the modules that a rehearsal ended with. Returns the name of one that failed when it was run
    /// early, if any did, and then this attempt is spoiled.
    fn add_as_rehearsed(
        &mut self,
        loader: &mut Loader,
        added: &[Arc<Compiled>],
        rehearsed: &BTreeMap<String, bool>,
        failing: &BTreeSet<String>,
    ) -> Result<Option<String>, BuildError> {
        // They come in the rehearsal's order, so that their constants have the same addresses as there.
        for compiled in added {
            if !self.has(&compiled.unit.name) {
                self.add(compiled.clone())?;
            }
        }
        for compiled in added {
            let name = &compiled.unit.name;
            let function = match rehearsed.get(name) {
                _ if failing.contains(name) || self.machine.has_run(name) => continue,
                Some(true) if is_self_contained(compiled) => "_run_early",
                None if is_library(name) && !is_text(compiled) => "_import_early",
                _ => continue,
            };
            if self.call(loader, function, &[name])?.is_err() {
                return Ok(Some(name.clone()));
            }
        }
        Ok(None)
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

    /// The modules that the program might import and has not run.
    fn wanted(&self, loader: &Loader) -> Vec<Wanted> {
        let mentioned: BTreeSet<&str> = self.own_modules().flat_map(Compiled::words).collect();
        let (mut wanted, mut packages) = (Vec::new(), BTreeSet::new());
        let certain = |module, is_named| Wanted { module, is_named, is_optional: false };
        let found = loader.found_by_trials.iter().filter(|it| !self.machine.has_run(it));
        wanted.extend(found.map(|it| certain(it.clone(), true)));
        for (importer, word, module) in IMPORTED_BY_CALL {
            if self.has(importer) && mentioned.contains(word) && !self.machine.has_run(module) {
                wanted.push(certain(module.to_owned(), true));
            }
        }
        for compiled in &self.added {
            let name = &compiled.unit.name;
            let went_well = self.rehearsed.get(name).copied();
            let has_run = went_well.unwrap_or(self.machine.has_run(name) || name.starts_with('<'));
            let can_be_reached = |import: &&Import| match &import.function {
                // In an agent, a late module may take other branches than it did in the rehearsal.
                None if went_well == Some(true) => {
                    !is_between_packages(loader, name, &import.module)
                }
                None => !has_run,
                Some(_) if compiled.unit.origin == Origin::Program => {
                    // One such import could bring in all of `setuptools`, for a case that never arises.
                    let is_unlikely = import.is_fallback
                        || !has_run
                        || package_of(&import.module) == "pkg_resources";
                    !(is_unlikely && is_between_packages(loader, name, &import.module))
                }
                Some(_) if ALWAYS_IMPORTED_EARLY.contains(&&*import.module) => true,
                Some(function) => {
                    mentioned.contains(&**function) && !matches!(&**function, "main" | "test")
                        || REACHED_INDIRECTLY.iter().any(|&(module, callee, word)| {
                            (module, callee) == (name, function)
                                && word.is_none_or(|word| mentioned.contains(word))
                        })
                }
            };
            let imports = compiled.imports.iter().filter(can_be_reached);
            let imports = imports.filter(|it| !self.machine.has_run(&it.module));
            let imports = imports.filter(|it| may_bring_in(loader, compiled, &it.module));
            let imports =
                imports.filter(|it| !it.may_be_attribute || loader.is_installed(&it.module));
            wanted.extend(imports.map(|it| Wanted {
                module: it.module.clone(),
                is_named: has_run || went_well.is_some(),
                is_optional: has_run && it.function.is_none(),
            }));
            if computes_imports(compiled) {
                packages.insert(package_of(&compiled.unit.name));
            }
            if reads_own_path(compiled) && (name.contains('.') || loader.is_package(name)) {
                wanted.push(certain(generated::files_module(package_of(name)), true));
            }
            if unpickles_own_data(compiled) {
                // The data names classes, which are in the package's main modules.
                let (package, children) = (package_of(name), loader.children(package_of(name)));
                let modules = children.iter().map(|child| format!("{package}.{child}"));
                let modules =
                    modules.filter(|it| !loader.is_package(it) && !self.machine.has_run(it));
                wanted.extend(modules.map(|it| certain(it, true)));
            }
            if let Some(asked) = &compiled.asked_data {
                // It may read the files of its own package, and of those that it asks for or imports.
                let imported = compiled.imports.iter().map(|it| package_of(&it.module));
                let named = imported.filter(|it| self.has(it)).chain([package_of(name)]);
                let mut named = BTreeSet::from_iter(named.chain(asked.iter().map(String::as_str)));
                named.retain(|it| may_bring_in(loader, compiled, it));
                // Whether a package that it imports is needed has been decided above.
                let is_left_out = |name| {
                    let mut imports = compiled.imports.iter().filter(|it| it.module == name);
                    imports.any(|it| it.is_fallback || !self.has(name))
                };
                for package in
                    named.into_iter().filter(|it| loader.is_package(it) && !is_left_out(*it))
                {
                    wanted.extend([
                        certain(package.to_owned(), true),
                        certain(generated::data_module(package), true),
                        certain(generated::files_module(package), true),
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
            wanted.extend(children.iter().map(|module| certain(module.clone(), false)));
            inside.extend(children);
        }
        wanted
    }

    fn finish(&mut self, loader: &mut Loader) -> Result<(), BuildError> {
        self.machine.extend_budget(LIBRARY_BUDGET);
        self.ask_about_search_paths(loader)?;
        self.must_call(loader, "_end_top_levels", &[])?;
        if !self.own_modules().flat_map(Compiled::words).any(|it| USES_OF_SUBCLASSES.contains(&it))
        {
            self.must_call(loader, "_forget_classes", &[])?;
        }
        self.note_installed(loader)
    }

    /// An agent cannot look into a directory that it adds to `sys.path`. So the build looks for each module that
    /// the program names, in the directories that a function which uses `sys.path` spells out, and in those beside the main file.
    fn ask_about_search_paths(&mut self, loader: &mut Loader) -> Result<(), BuildError> {
        let spelled = Vec::from_iter(self.own_modules().filter_map(|it| it.search_paths.clone()));
        if spelled.is_empty() {
            return Ok(());
        }
        let beside = loader.sources.plain_directories();
        if let Some(beside) = &beside {
            let arguments = Vec::from_iter(["/"].into_iter().chain(beside.iter().map(|it| &**it)));
            self.must_call(loader, "_note_installed", &arguments)?;
        }
        let names = self.own_modules().skip(1).map(|it| &it.unit.name).chain(&self.absent);
        let names = Vec::from_iter(names.filter(|it| !it.contains(['.', '<'])));
        let ask_about = |directories: Vec<String>| {
            names.iter().flat_map(move |name| {
                Vec::from_iter(directories.iter().map(|it| format!("<is {name} in {it}>")))
            })
        };
        let spelled = Vec::from_iter(BTreeSet::from_iter(spelled.into_iter().flatten()));
        let questions = ask_about(spelled).chain(ask_about(beside.unwrap_or_default()));
        for question in Vec::from_iter(questions.take(SEARCHES_MAX)) {
            self.must_call(loader, "_find_or_request", &[&question])?;
        }
        Ok(())
    }

    /// Lets an agent tell a module that is not installed from one that did not ship, and from one that a file hides.
    fn note_installed(&mut self, loader: &mut Loader) -> Result<(), BuildError> {
        let packages = self.added.iter().filter(|it| it.defines.contains("__path__"));
        let mut packages = Vec::from_iter(packages.map(|it| it.unit.name.clone()));
        let looks_for_modules =
            |it: &Compiled| computes_imports(it) || it.words().any(|it| it == "find_spec");
        if self.own_modules().any(looks_for_modules) {
            packages.push(String::new());
            for name in loader.sources.children("").iter().filter(|it| standard::is_in_cpython(it))
            {
                self.must_call(loader, "_find_or_request", &[&generated::hiding_module(name)])?;
            }
        }
        for package in packages {
            let mut missing = loader.children(&package);
            missing.retain(|child| !self.has(format!("{package}.{child}").trim_start_matches('.')));
            let arguments =
                Vec::from_iter(std::iter::once(&package).chain(&missing).map(String::as_str));
            self.must_call(loader, "_note_installed", &arguments)?;
        }
        Ok(())
    }
}

fn total_bytes(modules: &[Module]) -> usize {
    modules.iter().map(|it| it.bytes().len()).sum()
}

/// Whether it is what was given to `compile`, `eval` or `exec`.
fn is_text(compiled: &Compiled) -> bool {
    compiled.unit.file == "<string>"
}

fn is_library(module: &str) -> bool {
    standard::owns(module) || module.starts_with('<')
}

/// Whether its top level does the same whenever it runs, and leaves no trace outside the module.
fn is_self_contained(compiled: &Compiled) -> bool {
    compiled.imports.iter().all(|it| STATELESS.contains(&package_of(&it.module)))
        && !compiled.words().any(|it| WAYS_OUT.contains(&it))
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

/// What an installed module may need is never a reason to ship one of the program's own files.
fn may_bring_in(loader: &Loader, importer: &Compiled, module: &str) -> bool {
    importer.unit.is_own
        || importer.unit.origin != Origin::Program
        || !loader.is_own(package_of(module)) && !loader.is_own(module)
}

fn computes_imports(compiled: &Compiled) -> bool {
    compiled.unit.origin == Origin::Program
        && compiled.words().any(|it| COMPUTED_IMPORTS.contains(&it))
}

fn unpickles_own_data(compiled: &Compiled) -> bool {
    !compiled.unit.is_own
        && compiled.imports.iter().any(|it| it.module == "pickle")
        && reads_own_path(compiled)
}

fn reads_own_path(Compiled { unit, .. }: &Compiled) -> bool {
    let is_read =
        |op: &Op| matches!(op, Op::LoadGlobal(it) if unit.globals[*it as usize] == "__file__");
    unit.origin == Origin::Program && unit.codes.iter().flat_map(|code| &code.ops).any(is_read)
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
