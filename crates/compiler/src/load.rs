//! Finds a module by its name, and compiles it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use waypoint_machine::PRELUDE;
use waypoint_machine::bytecode::Origin;

use crate::diagnostic::Reporter;
use crate::prefetch::Prefetcher;
use crate::sources::{FILE_BYTES_MAX, Located, Location};
use crate::unit::{self, Compiled, File, Mode, package_of};
use crate::{BuildError, Sources, extensions, generated, standard};

/// Enough to walk and to free the deepest tree that a file can hold. It is only address space
/// until it is touched.
const STACK_BYTES: usize = 256 << 20;

/// The prelude is the same for every program, so a process compiles it once.
pub static COMPILED_PRELUDE: LazyLock<Compiled> = LazyLock::new(|| {
    let (module, origin) = ("builtins", Origin::Library);
    let (name, source, is_package, prelude) = ("builtins.py", PRELUDE, false, None);
    let file = File {
        module,
        own_name: module,
        name,
        source,
        origin,
        is_own: false,
        is_package,
        mode: Mode::Module,
        prelude,
    };
    unit::compile(&file).unwrap_or_else(|error| panic!("the prelude does not compile: {error}"))
});

/// Every use of a [`Loader`] needs this.
pub fn with_deep_stack<T: Send>(
    work: impl FnOnce() -> Result<T, BuildError> + Send,
) -> Result<T, BuildError> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("compiler".into()).stack_size(STACK_BYTES);
        let handle = thread.spawn_scoped(scope, work).map_err(BuildError::Thread)?;
        handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

pub struct Loader<'a> {
    pub sources: &'a Sources,
    pub main: Arc<Compiled>,
    pub bundled: Prefetcher,
    /// Whether a module has exhausted the budget, in any attempt at the build.
    pub has_run_out: bool,
    /// How often a C extension, or a package that needs one, has been asked for.
    pub extensions_refused: usize,
    /// The modules that trials have imported.
    pub found_by_trials: Vec<String>,
    /// For each package that has been examined, whether it needs a C extension.
    needs_extension: BTreeMap<String, bool>,
    installed: RefCell<BTreeMap<String, bool>>,
    /// The modules that are not bundled.
    compiled: BTreeMap<String, Arc<Compiled>>,
}

impl<'a> Loader<'a> {
    pub fn new(sources: &'a Sources) -> Result<Loader<'a>, BuildError> {
        let at = sources.main();
        let own_name = at.path.rsplit_once('.').map_or(&*at.path, |(stem, _)| stem);
        // A program named `random.py` can still import the standard module.
        let module =
            if standard::owns(own_name) || own_name.contains('.') { "__main__" } else { own_name };
        let source = sources.read(&at)?;
        let main = Arc::new(unit::compile(&File {
            own_name,
            is_own: true,
            ..file(module, &at.path, &source)
        })?);
        let loader = Loader {
            sources,
            main,
            bundled: Prefetcher::default(),
            has_run_out: false,
            extensions_refused: 0,
            found_by_trials: Vec::new(),
            needs_extension: BTreeMap::new(),
            installed: RefCell::default(),
            compiled: BTreeMap::new(),
        };
        loader.refuse_hidden_modules(&loader.main)?;
        Ok(loader)
    }

    /// `None` if it is not installed.
    pub fn load(&mut self, module: &str) -> Result<Option<Arc<Compiled>>, BuildError> {
        if module == self.main.unit.name {
            return Ok(Some(self.main.clone()));
        }
        if standard::owns(module) {
            return Ok(self.bundled.get(module));
        }
        extensions::examine(self, package_of(module))?;
        if !self.compiled.contains_key(module)
            && let Some(compiled) = self.compile(module)?
        {
            // A package whose data is too large to ship may still work without it.
            if let Some(package) = generated::package_with_files(module)
                && !matches!(self.load(&generated::data_module(package)), Ok(Some(_)))
            {
                return Ok(None);
            }
            self.refuse_hidden_modules(&compiled)?;
            self.compiled.insert(module.to_owned(), Arc::new(compiled));
        }
        let compiled = self.compiled.get(module).cloned();
        let is_extension = |it: &Arc<Compiled>| it.unit.origin == Origin::Library;
        self.extensions_refused +=
            usize::from(!module.starts_with('<') && compiled.as_ref().is_some_and(is_extension));
        Ok(compiled)
    }

    /// Whether this is the first time. Meanwhile the package counts as needing no extension.
    pub fn begin_examining(&mut self, package: &str) -> bool {
        !self.needs_extension.contains_key(package)
            && self.needs_extension.insert(package.to_owned(), false).is_none()
    }

    /// From now on, the package is taken for one C extension.
    pub fn refuse_package(&mut self, package: &str) {
        self.needs_extension.insert(package.to_owned(), true);
        self.compiled.retain(|module, _| package_of(module) != package);
    }

    fn locate(&self, module: &str) -> Option<Located> {
        match self.needs_extension.get(package_of(module)) {
            Some(true) => (!module.contains('.')).then_some(Located::Extension),
            _ => self.sources.locate(module),
        }
    }

    pub fn is_installed(&self, module: &str) -> bool {
        match standard::owns(module) {
            true => standard::find(module).is_some(),
            false => *(self.installed.borrow_mut().entry(module.to_owned()))
                .or_insert_with(|| self.sources.locate(module).is_some()),
        }
    }

    /// Whether it is a package of the program's that has an `__init__.py`.
    pub fn is_package(&self, module: &str) -> bool {
        !standard::owns(module) && matches!(self.locate(module), Some(Located::Package(_)))
    }

    /// Whether it is one file, of a size that only an installed one may have.
    pub fn is_large(&self, module: &str) -> bool {
        let Some(Located::File(at)) = self.sources.locate(module) else { return false };
        let start = self.sources.read_bytes(&at, FILE_BYTES_MAX + 1);
        !at.is_own() && start.is_ok_and(|it| it.len() > FILE_BYTES_MAX)
    }

    /// Whether the module is in the program's own directory.
    pub fn is_own(&self, module: &str) -> bool {
        let located = self.sources.locate(module).filter(|_| !standard::owns(module));
        matches!(located, Some(Located::File(at) | Located::Package(at)) if at.is_own())
    }

    /// The last parts of the names of the modules in a package, or with an empty name, of those in none.
    pub fn children(&self, package: &str) -> Vec<String> {
        [standard::children(package), self.sources.children(package)].concat()
    }

    fn compile(&self, module: &str) -> Result<Option<Compiled>, BuildError> {
        if module.starts_with('<') {
            let is_refused = |(package, needs): (&String, &bool)| {
                *needs && generated::data_module(package) == module
            };
            return match self.needs_extension.iter().any(is_refused) {
                true => Ok(None),
                false => generated::compile(module, self.sources),
            };
        }
        let from_file = |at: Location, is_package| {
            let source = self.sources.read(&at)?;
            unit::compile(&File {
                is_package,
                is_own: at.is_own(),
                ..file(module, &at.path, &source)
            })
        };
        Ok(Some(match self.locate(module) {
            None if !module.contains('.') && self.sources.is_behind_a_finder(module) => {
                let refusal = "_unsupported(f'importing `{__name__}`, an editable package whose directory is no --import-path,')";
                from_text(module, refusal, Origin::Library, false)?
            }
            None => return Ok(None),
            Some(Located::File(at)) => from_file(at, false)?,
            Some(Located::Package(at)) => from_file(at.join("__init__.py"), true)?,
            Some(Located::Namespace(_)) => from_text(module, "", Origin::Program, true)?,
            Some(Located::Bytecode) => {
                let refusal = "_unsupported(f'importing `{__name__}`, which is installed without its source,')";
                from_text(module, refusal, Origin::Library, false)?
            }
            Some(Located::Extension) => {
                from_text(module, "raise _extension_error(__name__)", Origin::Library, false)?
            }
        }))
    }

    /// CPython would import the program's file, and the standard library's own imports would then get it too.
    fn refuse_hidden_modules(&self, compiled: &Compiled) -> Result<(), BuildError> {
        let mut reporter = Reporter::new(&compiled.unit.file, &compiled.unit.source);
        for import in compiled.imports.iter().filter(|_| compiled.unit.origin == Origin::Program) {
            let top = package_of(&import.module);
            if !import.may_be_attribute
                && let Some(at) = self.sources.hider_of(top)
            {
                let construct = format!("`{}`, which hides a standard module", at.path);
                reporter.unsupported(import.at, construct, "rename it");
            }
        }
        Ok(reporter.verdict()?)
    }
}

/// Compiles a module that is in none of the program's files.
pub fn from_text(
    module: &str,
    source: &str,
    origin: Origin,
    is_package: bool,
) -> Result<Compiled, BuildError> {
    let own_name = module.trim_end_matches(standard::COPY);
    let name = own_name.replace('.', "/") + if is_package { "/__init__.py" } else { ".py" };
    unit::compile(&File { own_name, origin, is_package, ..file(module, &name, source) })
}

pub fn file<'a>(module: &'a str, name: &'a str, source: &'a str) -> File<'a> {
    let (origin, prelude) = (Origin::Program, Some(&COMPILED_PRELUDE.defines));
    File {
        module,
        own_name: module,
        name,
        source,
        origin,
        is_own: false,
        is_package: false,
        mode: Mode::Module,
        prelude,
    }
}
