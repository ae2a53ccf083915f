//! An agent that an earlier binary built and saved must wake in this one, as it does after an upgrade.
//!
//! The compiler and the library's Python may change freely, for a program carries its own modules. The
//! encoding of objects, and what ops and natives expect, may not.

use std::sync::Arc;

use bytes::Bytes;
use waypoint_compiler::Sources;
use waypoint_conformance::repository_path;
use waypoint_formats::{advice, is_repinning};
use waypoint_machine::{Answer, Budget, Ending, Machine, Module, Program, Request, Stop};

const SOURCE: &str = include_str!("../../formats/pinned/sleeper.py");
/// Its modules, and then its image.
const SAVED: &str = "crates/formats/pinned/sleeper.bin";
/// The same, which repinning leaves alone.
const RELEASED: [&str; 2] = [
    "crates/formats/released/b09fd284/sleeper.bin",
    "crates/formats/released/a2461d4c/sleeper.bin",
];

fn link(modules: &[Module]) -> Arc<Program> {
    Arc::new(Program::link(modules).unwrap_or_else(|error| panic!("{error}. {}", advice())))
}

fn save_asleep() -> Vec<Bytes> {
    let sources = Sources::single("sleeper.py", SOURCE);
    let modules = waypoint_compiler::build(&sources, Budget::default()).unwrap().modules;
    let mut machine = Machine::launch(link(&modules), "[]", b"it", Budget::default()).unwrap();
    let stop = machine.run();
    assert!(matches!(stop, Stop::Request(Request::Sleep { .. })), "{stop:?}");
    modules.iter().map(|module| module.bytes().clone()).chain([machine.save().unwrap()]).collect()
}

fn wake(mut saved: Vec<Bytes>) -> String {
    let image = saved.pop().unwrap();
    let modules: Result<Vec<Module>, _> = saved.into_iter().map(Module::from_bytes).collect();
    let program = link(&modules.unwrap_or_else(|error| panic!("{error}. {}", advice())));
    let mut machine = Machine::restore(program, image, Budget::default())
        .unwrap_or_else(|error| panic!("{error}. {}", advice()));
    machine.resume(Answer::Done);
    match machine.run() {
        Stop::Ended(Ending::Json(result)) => result,
        stop => panic!("{stop:?}. {}", advice()),
    }
}

#[test]
fn a_pinned_agent_wakes_to_the_same_result_as_a_new_one() {
    let (path, new) = (repository_path(SAVED), save_asleep());
    if is_repinning() {
        std::fs::write(&path, postcard::to_stdvec(&new).unwrap()).unwrap();
    }
    let expected = wake(new);
    for path in RELEASED.map(repository_path).into_iter().chain([path]) {
        let saved = postcard::from_bytes(&std::fs::read(path).unwrap()).unwrap();
        assert_eq!(wake(saved), expected, "{}", advice());
    }
}
