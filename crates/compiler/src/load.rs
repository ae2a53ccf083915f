//! Follows a program's imports, and compiles each file that they reach.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use waypoint_machine::{PRELUDE, library_source};

use crate::unit::{self, Compiled, File, ImportError, PRELUDE_NAME};
use crate::{BuildError, Sources};

/// Enough to walk and to free the deepest tree that a file can hold. It is only address space
/// until it is touched.
const STACK_BYTES: usize = 256 << 20;
/// How many files of its own a program may have.
const SIBLINGS_MAX: usize = 256;

/// The library is the same for every program, so a process compiles each of its modules once.
static LIBRARY: Mutex<BTreeMap<String, Arc<Compiled>>> = Mutex::new(BTreeMap::new());

pub struct Loaded {
    pub prelude: Arc<Compiled>,
    pub main: Compiled,
}

pub fn load(sources: &Sources) -> Result<Loaded, BuildError> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("compiler".into()).stack_size(STACK_BYTES);
        let handle = thread.spawn_scoped(scope, || load_here(sources));
        handle.map_err(BuildError::Thread)?.join().unwrap_or_else(|panic| {
            std::panic::resume_unwind(panic);
        })
    })
}

fn load_here(sources: &Sources) -> Result<Loaded, BuildError> {
    let prelude = library(PRELUDE_NAME, PRELUDE, None)?;
    let file = sources.main();
    let stem = file.rsplit_once('.').map_or(file, |(stem, _)| stem);
    let mut loader = Loader { sources, prelude: &prelude, open: Vec::new(), done: BTreeMap::new() };
    let main = loader.compile(stem, file)?;
    Ok(Loaded { prelude, main })
}

fn library(
    module: &str,
    source: &str,
    prelude: Option<&Compiled>,
) -> Result<Arc<Compiled>, BuildError> {
    let cache = || LIBRARY.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(compiled) = cache().get(module) {
        return Ok(compiled.clone());
    }
    let name = format!("{module}.py");
    let file = File { module, name: &name, source, is_library: true, prelude };
    let compiled = unit::compile(&file, &mut |name| {
        let source = library_source(name).ok_or_else(|| unknown(name))?;
        library(name, source, prelude).map_err(ImportError::Broken)
    })?;
    Ok(cache().entry(module.to_owned()).or_insert(Arc::new(compiled)).clone())
}

struct Loader<'a> {
    sources: &'a Sources,
    prelude: &'a Compiled,
    /// The chain of imports that is being followed, from the main module.
    open: Vec<String>,
    done: BTreeMap<String, Arc<Compiled>>,
}

impl Loader<'_> {
    fn compile(&mut self, module: &str, name: &str) -> Result<Compiled, BuildError> {
        let source = self.sources.read(name)?;
        let prelude = Some(self.prelude);
        let file = File { module, name, source: &source, is_library: false, prelude };
        self.open.push(module.to_owned());
        let compiled = unit::compile(&file, &mut |name| self.import(name));
        self.open.pop();
        compiled
    }

    fn import(&mut self, module: &str) -> Result<Arc<Compiled>, ImportError> {
        let file = format!("{module}.py");
        let is_sibling = !module.contains('.') && module != PRELUDE_NAME && self.sources.has(&file);
        // A leading underscore keeps a module of the library for the library.
        match library_source(module).filter(|_| !module.starts_with('_')) {
            // CPython would import the file, and the library's own imports would then get it too.
            Some(_) if is_sibling && file != self.sources.main() => Err(ImportError::Unsupported {
                construct: format!("the file `{file}`, which hides a module of the library"),
                remedy: "rename the file",
            }),
            Some(source) => {
                library(module, source, Some(self.prelude)).map_err(ImportError::Broken)
            }
            None if is_sibling => self.sibling(module, &file),
            None => Err(unknown(module)),
        }
    }

    fn sibling(&mut self, module: &str, file: &str) -> Result<Arc<Compiled>, ImportError> {
        if let Some(compiled) = self.done.get(module) {
            return Ok(compiled.clone());
        }
        if let Some(start) = self.open.iter().position(|open| open == module) {
            let cycle = self.open[start..].join(" -> ");
            return Err(ImportError::Unsupported {
                construct: format!("a circular import, {cycle} -> {module}"),
                remedy: "move what they share into a file that imports none of them",
            });
        }
        if self.open.len() + self.done.len() >= SIBLINGS_MAX {
            return Err(ImportError::Unsupported {
                construct: format!("a program of more than {SIBLINGS_MAX} files"),
                remedy: "merge some of them",
            });
        }
        let compiled = Arc::new(self.compile(module, file).map_err(ImportError::Broken)?);
        self.done.insert(module.to_owned(), compiled.clone());
        Ok(compiled)
    }
}

fn unknown(module: &str) -> ImportError {
    let remedy = match module {
        "time" | "datetime" => "use `now()` and `sleep(seconds)`, from `waypoint`",
        "random" | "secrets" | "uuid" => "use `random()` and `randbytes(n)`, from `waypoint`",
        _ => {
            "a program can import the files in its own directory, `waypoint`, and modules that \
             only compute, such as `math`, `json`, `collections` and `dataclasses`"
        }
    };
    ImportError::Unsupported { construct: format!("the module `{module}`"), remedy }
}
