//! The cleanups of a program that release 0.2 built are found where today's compiler would mark them.

use waypoint_compiler::Sources;
use waypoint_conformance::release::{Halfway, Release};
use waypoint_conformance::{repository_path, start_top_level};
use waypoint_machine::{Budget, Machine, Output, Stop};

/// All that the top level prints, each piece with whether a cleanup has printed it.
fn printed(mut machine: Machine) -> Vec<(String, bool)> {
    let mut all = Vec::new();
    loop {
        let is_cleanup = machine.is_cleaning_up();
        let stop = machine.step();
        all.extend(machine.take_output().into_iter().map(|Output::Text(it)| (it, is_cleanup)));
        if !matches!(stop, Stop::Paused) {
            return all;
        }
    }
}

#[test]
fn a_stored_program_has_the_cleanups_of_its_source() {
    let release = Release::read(&repository_path("crates/conformance/released/ca691e6b")).unwrap();
    let mut in_cleanups = 0;
    for saved in release.programs.iter().filter(|it| matches!(it.halfway, Halfway::TopLevel(_))) {
        let program = release.link(saved).unwrap();
        let [(file, source)] = Vec::from_iter(program.sources())[..] else { continue };
        if !source.contains("finally") || source.contains("import ") {
            continue;
        }
        let today = printed(start_top_level(&Sources::single(file, source)).unwrap());
        in_cleanups += today.iter().filter(|it| it.1).count();
        let stored = printed(Machine::for_top_level(program.clone(), Budget::default()));
        assert_eq!(stored, today, "{}", saved.name);
    }
    assert!(in_cleanups > 50, "{in_cleanups}");
}
