//! Saves every test program halfway through, for `tests/released.rs`. Run it once for each release,
//! with that release's code: `cargo run -p waypoint-conformance --example save_release -- NAME`.

use std::collections::HashMap;
use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use waypoint_compiler::Sources;
use waypoint_conformance::release::{
    Halfway, INTERFACE_FILE, PROGRAMS_FILE, Release, SavedProgram, interface, prelude_names,
};
use waypoint_conformance::{Mode, World, corpus, programs_in, repository_path};
use waypoint_machine::{Answer, Budget, Machine, Module, ModuleHash, Output, Program, Stop};

type Result<T> = std::result::Result<T, Box<dyn Error>>;
/// A program's modules, its state halfway through, and what it has printed by then.
type Stopped = (Vec<Module>, Halfway, String);

const COMPRESSION_LEVEL: i32 = 19;

fn main() -> Result<()> {
    let name = std::env::args().nth(1).ok_or("give the name of the release")?;
    let folder = repository_path("crates/conformance/released").join(name);
    if folder.exists() {
        return Err("that release has been saved, and is never saved again".into());
    }
    let mut saver = Saver::default();
    for path in corpus() {
        saver.add(&path, stop_top_level(&path)?)?;
    }
    for path in programs_in(&repository_path("tests/agents")) {
        saver.add(&path, stop_agents(&path)?)?;
    }
    let programs = zstd::encode_all(&*postcard::to_stdvec(&saver.release)?, COMPRESSION_LEVEL)?;
    let prelude = prelude_names().into_iter().map(|name| format!("prelude {name}"));
    let lines: String = interface().into_iter().chain(prelude).map(|line| line + "\n").collect();
    fs::create_dir_all(&folder)?;
    fs::write(folder.join(PROGRAMS_FILE), programs)?;
    Ok(fs::write(folder.join(INTERFACE_FILE), lines)?)
}

#[derive(Default)]
struct Saver {
    release: Release,
    positions: HashMap<ModuleHash, usize>,
}

impl Saver {
    fn add(&mut self, path: &Path, (modules, halfway, printed_before): Stopped) -> Result<()> {
        let modules = modules.iter().map(|module| self.position_of(module)).collect();
        let expected = fs::read_to_string(path.with_extension("out"))?;
        let rest = expected.strip_prefix(&printed_before).ok_or("a program's output is wrong")?;
        let name = path.strip_prefix(repository_path("tests"))?.with_extension("");
        let (name, printed_after) = (name.to_string_lossy().replace('/', "::"), rest.to_owned());
        let program = SavedProgram { name, modules, halfway, printed_before, printed_after };
        self.release.programs.push(program);
        Ok(())
    }

    fn position_of(&mut self, module: &Module) -> usize {
        *self.positions.entry(module.hash()).or_insert_with(|| {
            self.release.modules.push(module.bytes().clone());
            self.release.modules.len() - 1
        })
    }
}

fn stop_top_level(path: &Path) -> Result<Stopped> {
    let modules = waypoint_compiler::build_library_only(&Sources::at(path), Budget::default())?;
    let program = Arc::new(Program::link(&modules)?);
    let [mut whole, mut half] =
        [(); 2].map(|()| Machine::for_top_level(program.clone(), Budget::default()));
    while step(&mut whole) && step(&mut whole) {
        step(&mut half);
    }
    let printed = half.take_output().into_iter().map(|Output::Text(text)| text).collect();
    Ok((modules, Halfway::TopLevel(half.save()?), printed))
}

/// Runs one instruction, and says whether there are more.
fn step(machine: &mut Machine) -> bool {
    loop {
        match machine.step() {
            Stop::Import(_) => machine.resume(Answer::Done),
            stop => return matches!(stop, Stop::Paused),
        }
    }
}

fn stop_agents(path: &Path) -> Result<Stopped> {
    let modules = waypoint_compiler::build(&Sources::at(path), Budget::default())?.modules;
    let program = Arc::new(Program::link(&modules)?);
    let turns = World::launch(program.clone(), Mode::Plain).finish();
    let mut world = World::launch(program, Mode::Plain);
    for _ in 0..turns / 2 {
        world.turn();
    }
    let printed = std::mem::take(&mut world.output);
    Ok((modules, Halfway::Agents(world.pause()), printed))
}
