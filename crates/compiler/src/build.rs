//! Builds a program: runs the top level of each of its modules once, and freezes what it leaves.
//!
//! A module is built after those that it imports, and sees the changes that earlier top levels have
//! made to them. That is not the order in which Python runs top levels. The order of their output is
//! put right afterwards, and `order` refuses a program in which anything else could differ. A failure
//! is put right too: an empty module stands in for a sibling that failed, and the build fails where
//! the output first imports it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use waypoint_machine::bytecode::Unit;
use waypoint_machine::{Budget, Failure, Machine, Module, ModuleError, Output, Stop};

use crate::load::load;
use crate::unit::Compiled;
use crate::{Diagnostics, Sources, order};

/// The library is the same for every program, so a process builds each of its modules once.
static LIBRARY: Mutex<BTreeMap<String, Module>> = Mutex::new(BTreeMap::new());

pub struct Built {
    /// In the order that `Program::link` wants: the prelude first and the main module last.
    pub modules: Vec<Module>,
    /// What the top levels printed.
    pub output: String,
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
    #[error("cannot start the compiler's thread: {0}")]
    Thread(std::io::Error),
}

/// Compiles one file that imports only the library, and runs nothing.
pub fn compile(file: &str, source: &str) -> Result<Unit, BuildError> {
    Ok(load(&Sources::single(file, source))?.main.unit)
}

/// Compiles every file of a program, and runs nothing.
pub fn check(sources: &Sources) -> Result<(), BuildError> {
    load(sources).map(drop)
}

pub fn build(sources: &Sources, budget: Budget) -> Result<Built, BuildError> {
    build_with(sources, budget, run)
}

/// Like [`build`], but `drive` runs the main module's top level to its end. It may replace the
/// machine with a restored one, if it first moves the old one's output to the vector.
pub fn build_with(
    sources: &Sources,
    budget: Budget,
    drive: impl FnOnce(&mut Machine, &mut Vec<Output>) -> Stop,
) -> Result<Built, BuildError> {
    let loaded = load(sources)?;
    let prelude = library(&loaded.prelude, &[])?;
    let mut builder =
        Builder { prelude, built: BTreeMap::new(), in_order: Vec::new(), unheard: Vec::new() };
    for compiled in dependencies(&loaded.main) {
        builder.add(compiled, budget)?;
    }
    let mut modules = builder.modules_before(&loaded.main);
    let (main, mut printed) = builder.top_level(&loaded.main, budget, drive)?;
    // A file that only a function imports has run all the same.
    if main.is_ok() {
        printed.extend(builder.unheard.iter().rev().map(|each| Output::Import(each.name.clone())));
    }
    let mut output = String::new();
    let built: Vec<Module> = modules.iter().chain(&main).cloned().collect();
    if let Err(failure) = order::check(&loaded.main, &built) {
        return Err(BuildError::Failed { output, failure });
    }
    match builder.splice(printed, &mut output).and(main) {
        Ok(main) => modules.push(main),
        Err(failure) => return Err(BuildError::Failed { output, failure }),
    }
    Ok(Built { modules, output })
}

fn run(machine: &mut Machine, _: &mut Vec<Output>) -> Stop {
    machine.run()
}

struct Builder {
    prelude: Module,
    built: BTreeMap<String, Module>,
    /// The same modules, in the order in which they were built.
    in_order: Vec<Module>,
    /// The output of each sibling that no import has yet claimed.
    unheard: Vec<Sibling>,
}

struct Sibling {
    name: String,
    printed: Vec<Output>,
    failure: Option<Box<Failure>>,
}

/// How a top level ended.
type Outcome<T> = Result<T, Box<Failure>>;

impl Builder {
    fn add(&mut self, compiled: &Compiled, budget: Budget) -> Result<(), BuildError> {
        let name = compiled.unit.name.clone();
        let module = if compiled.unit.is_library {
            library(compiled, &self.modules_before(compiled))?
        } else {
            let (module, printed) = self.top_level(compiled, budget, run)?;
            let failure = module.as_ref().err().cloned();
            self.unheard.push(Sibling { name: name.clone(), printed, failure });
            module.or_else(|_| self.stand_in(&name))?
        };
        self.in_order.push(module.clone());
        self.built.insert(name, module);
        Ok(())
    }

    /// A module of the library is the same in every program, so it sees only what it imports.
    fn modules_before(&self, compiled: &Compiled) -> Vec<Module> {
        if !compiled.unit.is_library {
            return std::iter::once(&self.prelude).chain(&self.in_order).cloned().collect();
        }
        let imported = dependencies(compiled).into_iter().map(|each| &self.built[&each.unit.name]);
        std::iter::once(&self.prelude).chain(imported).cloned().collect()
    }

    fn top_level(
        &mut self,
        compiled: &Compiled,
        budget: Budget,
        drive: impl FnOnce(&mut Machine, &mut Vec<Output>) -> Stop,
    ) -> Result<(Outcome<Module>, Vec<Output>), BuildError> {
        let earlier = self.modules_before(compiled);
        let mut machine = Machine::top_level(&earlier, compiled.unit.clone(), budget)?;
        let mut printed = Vec::new();
        let stop = drive(&mut machine, &mut printed);
        printed.extend(machine.take_output());
        match failure(stop) {
            None => Ok((Ok(machine.freeze()?), printed)),
            Some(failure) => Ok((Err(failure), printed)),
        }
    }

    /// An empty module of this name.
    fn stand_in(&self, name: &str) -> Result<Module, BuildError> {
        let unit = compile(&format!("{name}.py"), "")?;
        let prelude = std::slice::from_ref(&self.prelude);
        let mut machine = Machine::top_level(prelude, unit, Budget::default())?;
        machine.run();
        Ok(machine.freeze()?)
    }

    /// Puts each sibling's output where it was first imported, up to the first that failed.
    fn splice(&mut self, printed: Vec<Output>, text: &mut String) -> Outcome<()> {
        for output in printed {
            match output {
                Output::Text(piece) => text.push_str(&piece),
                Output::Import(module) => {
                    if let Some(at) = self.unheard.iter().position(|each| each.name == module) {
                        let sibling = self.unheard.remove(at);
                        self.splice(sibling.printed, text)?;
                        if let Some(failure) = sibling.failure {
                            return Err(failure);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// The library runs on a budget of its own, so that a program's small one cannot break it.
fn library(compiled: &Compiled, earlier: &[Module]) -> Result<Module, BuildError> {
    let mut cache = LIBRARY.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(module) = cache.get(&compiled.unit.name) {
        return Ok(module.clone());
    }
    let mut machine = Machine::top_level(earlier, compiled.unit.clone(), Budget::default())?;
    if let Some(failure) = failure(machine.run()) {
        return Err(BuildError::Failed { output: String::new(), failure });
    }
    let module = machine.freeze()?;
    cache.insert(compiled.unit.name.clone(), module.clone());
    Ok(module)
}

fn failure(stop: Stop) -> Option<Box<Failure>> {
    match stop {
        Stop::Built => None,
        Stop::Failed(failure) => Some(failure),
        _ => {
            let message = "the top level stopped before its end";
            let traceback = format!("RuntimeError: {message}\n");
            Some(Box::new(Failure {
                kind: "RuntimeError".into(),
                message: message.into(),
                traceback,
                is_exception: true,
                ..Failure::default()
            }))
        }
    }
}

/// All that a module imports, directly or not, each after its own imports.
pub(crate) fn dependencies(compiled: &Compiled) -> Vec<&Compiled> {
    fn visit<'a>(compiled: &'a Compiled, order: &mut Vec<&'a Compiled>) {
        for import in &compiled.imports {
            if !order.iter().any(|earlier| earlier.unit.name == import.unit.name) {
                visit(import, order);
                order.push(import);
            }
        }
    }
    let mut order = Vec::new();
    visit(compiled, &mut order);
    order
}
