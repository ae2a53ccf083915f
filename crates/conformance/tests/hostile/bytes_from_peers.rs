//! Mutated modules and images, as a faulty or hostile peer might send them.

use bytes::Bytes;
use fastrand::Rng;
use waypoint_compiler::{Sources, build};
use waypoint_conformance::{repository_path, start_top_level};
use waypoint_machine::bytecode::Unit;
use waypoint_machine::{Budget, Machine, Module, Stop};

use crate::guard::{Guard, pick, seeded_cases};
use crate::programs::{SAMPLES, SMALL_BUDGET, SMALL_LIBRARY, compile, exercise, start};

const ORIGINALS: u64 = 300;
const MODULE_MUTANTS: usize = 10;
const IMAGE_MUTANTS: usize = 100;
/// Where an image has the checksum of all that follows.
const CHECKSUM: std::ops::Range<usize> = 4..12;

#[test]
fn a_mutated_module_is_refused_or_runs() {
    let mut guard = Guard::new(SMALL_BUDGET);
    let mut linked = 0;
    for (case, mut rng) in seeded_cases(ORIGINALS) {
        let sample = pick(&mut rng, &SAMPLES);
        let mut machine =
            Machine::top_level(&SMALL_LIBRARY, sample.unit.clone(), SMALL_BUDGET).unwrap();
        if !matches!(machine.run(), Stop::Built) {
            continue;
        }
        let Some(original) = machine.freeze().ok().and_then(|mut it| it.pop()) else { continue };
        let user = user_of(&sample.unit);
        for mutant in 0..MODULE_MUTANTS {
            let bytes = mutate(&mut rng, original.bytes());
            guard.case(&format!("module {case}.{mutant} of {}", sample.name), || {
                let Ok(module) = Module::from_bytes(bytes.into()) else { return Ok(()) };
                let modules = [SMALL_LIBRARY.as_slice(), &[module]].concat();
                if let Ok(machine) = Machine::top_level(&modules, user.clone(), SMALL_BUDGET) {
                    linked += 1;
                    exercise(machine);
                }
                Ok(())
            });
        }
    }
    guard.finish();
    assert!(linked > ORIGINALS / 4, "only {linked} modules reached the interpreter");
}

/// A module that imports another, and uses each of its globals.
fn user_of(unit: &Unit) -> Unit {
    let start = format!("import {} as module\nNAMES = {:?}\n", unit.name, unit.globals);
    compile(&(start + include_str!("cases/module_user.py")))
}

#[test]
fn a_mutated_image_is_refused_or_runs() {
    let mut guard = Guard::new(SMALL_BUDGET);
    let mut restored = 0;
    for (case, mut rng) in seeded_cases(ORIGINALS) {
        let sample = pick(&mut rng, &SAMPLES);
        let mut machine = start(sample.unit.clone(), SMALL_BUDGET);
        let original = image_at_random_moment(&mut rng, &mut machine);
        for mutant in 0..IMAGE_MUTANTS {
            let image = reseal(mutate(&mut rng, &original));
            guard.case(&format!("image {case}.{mutant} of {}", sample.name), || {
                let program = machine.program();
                let _ = Machine::verify_image(program.clone(), image.clone(), SMALL_BUDGET);
                if let Ok(machine) = Machine::restore(program.clone(), image, SMALL_BUDGET) {
                    restored += 1;
                    exercise(machine);
                }
                Ok(())
            });
        }
    }
    guard.finish();
    assert!(restored > ORIGINALS * 5, "only {restored} images reached the interpreter");
}

/// A program whose top level changes globals and objects of every kind in a module that it imports.
fn changer() -> Sources {
    Sources::at(repository_path("tests/language/module_state/change_imported.py"))
}

#[test]
fn a_mutated_image_with_module_state_is_refused_or_runs() {
    let mut guard = Guard::new(SMALL_BUDGET);
    let mut restored = 0;
    for (case, mut rng) in seeded_cases(ORIGINALS / 10) {
        let mut machine = start_top_level(&changer()).unwrap();
        let (program, original) =
            (machine.program().clone(), image_at_random_moment(&mut rng, &mut machine));
        for mutant in 0..IMAGE_MUTANTS {
            let image = reseal(mutate(&mut rng, &original));
            guard.case(&format!("image {case}.{mutant}"), || {
                if let Ok(machine) = Machine::restore(program.clone(), image, SMALL_BUDGET) {
                    restored += 1;
                    exercise(machine);
                }
                Ok(())
            });
        }
    }
    guard.finish();
    assert!(restored > ORIGINALS / 2, "only {restored} images reached the interpreter");
}

#[test]
fn a_mutated_module_that_changes_another_is_refused_or_runs() {
    let mut earlier = build(&changer(), Budget::default()).unwrap().modules;
    let original = earlier.pop().unwrap();
    let source =
        std::fs::read_to_string(repository_path("tests/language/module_state/registry.py"));
    let user = user_of(&waypoint_compiler::compile("registry.py", &source.unwrap()).unwrap());
    let mut guard = Guard::new(SMALL_BUDGET);
    let mut linked = 0;
    for (case, mut rng) in seeded_cases(ORIGINALS * 2) {
        // The changes and the values are at the end, after the code.
        let (code, values) = original.bytes().split_at(original.bytes().len() * 3 / 4);
        let bytes = [code, &mutate(&mut rng, values)].concat();
        guard.case(&format!("module {case}"), || {
            let Ok(module) = Module::from_bytes(bytes.into()) else { return Ok(()) };
            let modules = [earlier.as_slice(), &[module]].concat();
            if let Ok(machine) = Machine::top_level(&modules, user.clone(), SMALL_BUDGET) {
                linked += 1;
                exercise(machine);
            }
            Ok(())
        });
    }
    guard.finish();
    assert!(linked > ORIGINALS / 10, "only {linked} modules reached the interpreter");
}

/// Every moment of the run is as likely as any other.
fn image_at_random_moment(rng: &mut Rng, machine: &mut Machine) -> Bytes {
    let mut image = machine.save().unwrap();
    let mut steps = 1;
    while matches!(machine.step(), Stop::Paused) {
        steps += 1;
        if rng.u64(..steps) == 0 {
            image = machine.save().unwrap();
        }
    }
    image
}

/// Repairs the checksum, as an attacker would, so that the checks behind it are the ones on trial.
fn reseal(mut image: Vec<u8>) -> Bytes {
    if let Some((header, body)) = image.split_at_mut_checked(CHECKSUM.end) {
        header[CHECKSUM].copy_from_slice(&twox_hash::XxHash3_64::oneshot(body).to_le_bytes());
    }
    image.into()
}

fn mutate(rng: &mut Rng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.usize(1..3) {
        if bytes.is_empty() {
            break;
        }
        let at = rng.usize(..bytes.len());
        match rng.u8(..16) {
            0 => bytes.truncate(at),
            1 => _ = bytes.remove(at),
            2 => bytes.insert(at, rng.u8(..)),
            // The largest numbers, as a length might be written.
            3 => _ = bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f]),
            4 => bytes[at..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
            5..8 => bytes[at] ^= 1 << rng.u8(..8),
            8..12 => bytes[at] = bytes[at].wrapping_add_signed(rng.i8(-2..=2)),
            12 => bytes[at] = rng.u8(..),
            _ => bytes[at] = *pick(rng, &bytes),
        }
    }
    bytes
}

#[test]
fn the_mutated_code_of_a_regular_expression_runs_within_its_budget() {
    let source = r#"import re
PATTERN = re.compile(r"(?i)(a|é+?|[^\W\dā-ž]{2,5})*(?<=b)(?!\1)(?>x+)(?:y|z)*+(?(1)\b|$)")
def main(edits):
    code = bytearray(PATTERN._code)
    for at, byte in edits:
        code[at * 4 % len(code)] = byte
    PATTERN._code = code
    PATTERN.sub("-", "aéébbxxyz aāb" * 3)
"#;
    let modules = build(&Sources::single("test.py", source), Budget::default()).unwrap().modules;
    let program = std::sync::Arc::new(waypoint_machine::Program::link(&modules).unwrap());
    let mut guard = Guard::new(SMALL_BUDGET);
    for (case, mut rng) in seeded_cases(ORIGINALS * 20) {
        let edits = Vec::from_iter((0..rng.usize(1..6)).map(|_| [rng.u16(..), rng.u16(..45)]));
        guard.case(&format!("pattern {case}"), || {
            exercise(
                Machine::launch(program.clone(), &format!("[{edits:?}]"), b"", SMALL_BUDGET)
                    .unwrap(),
            );
            Ok(())
        });
    }
    guard.finish();
}
