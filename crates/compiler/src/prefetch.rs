//! Compiles the bundled modules on other threads, before the build reaches their imports.
//!
//! Compiling is half of the work of importing the standard library. What a build gives does not depend on
//! which thread compiled a module, or on whether a module was compiled in vain.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use crate::load::from_text;
use crate::unit::Compiled;
use crate::{BuildError, standard};

/// The bundled sources are not deeply nested.
const STACK_BYTES: usize = 8 << 20;

type Slot = Arc<OnceLock<Option<Arc<Compiled>>>>;

#[derive(Clone, Default)]
pub struct Prefetcher {
    slots: Arc<Mutex<BTreeMap<String, Slot>>>,
}

impl Prefetcher {
    /// A bundled module, or `None` if there is none of this name. It waits for a thread that is compiling it.
    pub fn get(&self, module: &str) -> Option<Arc<Compiled>> {
        let compile = || {
            let bundled = standard::find(module)?;
            let compiled = from_text(module, &bundled.source, bundled.origin, bundled.is_package);
            let compiled = compiled.unwrap_or_else(|error: BuildError| panic!("{error}"));
            self.start_imports_of(&compiled);
            Some(Arc::new(compiled))
        };
        self.slot(module).0.get_or_init(compile).clone()
    }

    /// Starts on the bundled modules that a top level is sure to import.
    pub fn start_imports_of(&self, compiled: &Compiled) {
        let certain =
            compiled.imports.iter().filter(|it| it.function.is_none() && !it.is_conditional);
        for module in certain.map(|import| &import.module) {
            if standard::find(module).is_some() && self.slot(module).1 {
                let (prefetcher, module) = (self.clone(), module.clone());
                // If the thread cannot start, the build compiles the module itself.
                let thread =
                    std::thread::Builder::new().name("compiler".into()).stack_size(STACK_BYTES);
                _ = thread.spawn(move || prefetcher.get(&module));
            }
        }
    }

    /// Also tells whether the slot is new.
    fn slot(&self, module: &str) -> (Slot, bool) {
        let mut slots = self.slots.lock().unwrap_or_else(PoisonError::into_inner);
        let is_new = !slots.contains_key(module);
        (slots.entry(module.to_owned()).or_default().clone(), is_new)
    }
}
