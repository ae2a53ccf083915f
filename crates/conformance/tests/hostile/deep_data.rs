//! No depth of nesting and no cycle overflows the host's stack, which here is a test's 2 MiB.

use waypoint_machine::{Budget, Machine, Program, Stop};

use crate::guard::Guard;
use crate::programs::{LIBRARY, compile, printed, start};

const DEPTH: usize = 200_000;
const HELPERS: &str = include_str!("cases/helpers.py");
const BUDGET: Budget = Budget { fuel: 1 << 32, memory_bytes: 256 << 20 };

/// `make` is an expression. Two of its values are made, so that comparing them is real work.
fn survives(make: &str) {
    let uses = include_str!("cases/deep_uses.py");
    let unit = compile(&format!("{HELPERS}\na, b = {make}, {make}\n{uses}"));
    let mut guard = Guard::new(BUDGET);
    guard.case(make, || {
        let mut machine = start(unit, BUDGET);
        while printed(&mut machine).is_empty() {
            let stop = machine.step();
            assert!(matches!(stop, Stop::Paused), "{stop:?}");
        }
        let (program, image) = (machine.program().clone(), machine.save().unwrap());
        Machine::verify_image(program.clone(), image.clone(), BUDGET).unwrap();
        let mut machine = Machine::restore(program, image, BUDGET).unwrap();
        match machine.run() {
            Stop::Built => {}
            stop => return Err(format!("{stop:?} in {}", printed(&mut machine))),
        }
        let module = machine.freeze().unwrap();
        Program::link(&[LIBRARY.as_slice(), &module].concat()).unwrap();
        Ok(())
    });
    guard.finish();
}

fn nested(wrap: &str) {
    survives(&format!("times({DEPTH}, lambda x: {wrap}, 0)"));
}

#[test]
fn lists() {
    nested("[x]");
}

#[test]
fn tuples() {
    nested("(x,)");
}

#[test]
fn dicts() {
    nested("{'key': x}");
}

#[test]
fn instances() {
    nested("Record(x)");
}

#[test]
fn exceptions() {
    nested("ValueError(x)");
}

#[test]
fn closures() {
    nested("lambda: x()");
}

#[test]
fn slices() {
    nested("slice(x)");
}

#[test]
fn method_wrappers() {
    nested("staticmethod(x)");
}

#[test]
fn cycles() {
    survives("cycle([0], 0)");
    survives("cycle({}, 'key')");
    survives("cycle(deque([0]), 0)");
}
