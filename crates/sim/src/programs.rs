//! The test agents' programs. A *release* is one version of a program, and is compiled and linked
//! once per process.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use waypoint_compiler::Sources;
use waypoint_machine::{Budget, Manifest, Module, ModuleHash, Program};
use waypoint_node::Linker;

const TRAIL: &str = include_str!("../agents/trail.py");
const ROAMING: &str = include_str!("../agents/roaming.py");

#[derive(Clone, Copy)]
pub struct Source {
    pub name: &'static str,
    pub text: &'static str,
}

/// The [`Source`] in `agents/` of this name.
macro_rules! source {
    ($name:literal) => {
        crate::programs::Source {
            name: $name,
            text: include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/agents/", $name, ".py")),
        }
    };
}
pub(crate) use source;

pub struct Release {
    pub manifest: Manifest,
    pub modules: Vec<Module>,
}

type Releases = BTreeMap<(&'static str, &'static str, u64), Arc<Release>>;
static BUILT: LazyLock<Mutex<Releases>> = LazyLock::new(Mutex::default);

pub fn release(source: Source, version: u64) -> Arc<Release> {
    let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
    built
        .entry((source.name, source.text, version))
        .or_insert_with(|| Arc::new(build(source, version)))
        .clone()
}

static LINKED: Mutex<BTreeMap<Vec<ModuleHash>, Arc<Program>>> = Mutex::new(BTreeMap::new());

/// Linking each release at every start of every node would take half of a survey's time. Any other
/// modules, such as forged ones, are linked afresh.
pub const SHARED_LINKER: Linker = Linker(|modules| {
    let hashes = Vec::from_iter(modules.iter().map(Module::hash));
    let known = LINKED.lock().unwrap_or_else(PoisonError::into_inner).get(&hashes).cloned();
    known.map_or_else(|| Linker::default().link(modules), Ok)
});

fn build(source: Source, version: u64) -> Release {
    let main = format!("{}.py", source.name);
    let files = [
        (main.clone(), source.text.to_owned()),
        ("trail.py".to_owned(), TRAIL.to_owned()),
        ("roaming.py".to_owned(), ROAMING.to_owned()),
        ("release.py".to_owned(), format!("VERSION = {version}\n")),
    ];
    let built = waypoint_compiler::build(&Sources::in_memory(&main, files), Budget::default());
    let modules = built.unwrap_or_else(|error| panic!("{main} does not build: {error}")).modules;
    let program = Linker::default().link(&modules).expect("what was built links");
    let manifest = program.manifest().clone();
    LINKED.lock().unwrap_or_else(PoisonError::into_inner).insert(manifest.modules.clone(), program);
    Release { manifest, modules }
}
