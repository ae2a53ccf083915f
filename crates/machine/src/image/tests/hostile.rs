//! Bytes that no machine wrote give an error, whether they are caught early or late.

use super::*;
use crate::image::header;

fn busy_machine() -> Machine {
    let mut machine = with_everything(machine());
    let running = machine.heap.allocate(generator(GeneratorState::Running)).unwrap();
    call(&mut machine, Role::Generator, running);
    machine.heap.marked_to_move.extend(state(&machine).as_object());
    machine
}

/// The bytes with one of them changed, in each of a few ways.
pub fn mutants(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).flat_map(move |index| {
        let byte = bytes[index];
        [0, 14, 0x7f, 0xff, byte ^ 1, byte.wrapping_add(1), byte ^ 0x80].map(|changed| {
            let mut mutant = bytes.to_vec();
            mutant[index] = changed;
            mutant
        })
    })
}

#[test]
fn any_accident_is_noticed_at_restore() {
    let machine = busy_machine();
    let image = machine.save().unwrap();
    for mutant in mutants(&image).filter(|mutant| *mutant != image) {
        assert!(restore(&machine, mutant.into()).is_err());
    }
    for length in 0..image.len() {
        assert!(restore(&machine, image.slice(..length)).is_err());
    }
}

#[test]
fn a_forged_image_causes_no_panic_and_a_verified_one_no_fault() {
    let original = busy_machine();
    for forged in mutants(&original.save().unwrap()).map(header::seal) {
        let program = Arc::clone(original.program());
        let is_sound = Machine::verify_image(program, forged.clone(), budget(1 << 30)).is_ok();
        let Ok(mut machine) = restore(&original, forged) else { continue };
        _ = machine.heap.get_mut(Id::restored(3));
        let works = [machine.save().is_ok(), machine.save_exact().is_ok()];
        let collects = collect(&mut machine).is_ok();
        assert!(!is_sound || (works == [true; 2] && collects));
    }
}

#[test]
fn a_forged_parcel_causes_no_panic() {
    let mut machine = busy_machine();
    let parcel = machine.capture_value(state(&machine)).unwrap().bytes;
    for forged in mutants(&parcel).map(header::seal) {
        *state_mut(&mut machine) = machine.unpack_message(&forged).unwrap_or(Value::NONE);
        collect(&mut machine).unwrap();
    }
}

/// A machine that has changed every frozen object that can change.
fn machine_with_copies() -> Machine {
    let prelude = with_everything(machine()).freeze().unwrap().remove(0);
    let mut machine = Machine::top_level(&[prelude], unit("user"), budget(1 << 30)).unwrap();
    for index in 0..machine.program().objects.len() {
        _ = machine.heap.get_mut(Id::frozen(index));
    }
    *machine.heap.global_mut(0).unwrap() = Value::int(1);
    machine
}

#[test]
fn forged_module_state_in_a_task_causes_no_panic() {
    let maker = machine_with_copies();
    let task = maker.capture_task(Value::NONE).unwrap().bytes;
    for forged in mutants(&task).map(header::seal) {
        let mut child = Machine::new(Arc::clone(maker.program()), budget(1 << 30));
        if child.unpack_task(&forged).is_ok() {
            collect(&mut child).unwrap();
            _ = child.capture_task(Value::NONE);
        }
    }
}

#[test]
fn module_state_cannot_replace_a_constant_or_come_in_a_message() {
    let maker = machine_with_copies();
    let mut other = Machine::new(Arc::clone(maker.program()), budget(1 << 30));
    assert!(other.unpack_message(&maker.capture_task(Value::NONE).unwrap().bytes).is_err());
    let constant = maker.program().routine(CALLER).constants[0];
    let list = other.heap.new_list(Vec::new()).unwrap();
    assert!(other.heap.adopt_changes(&[constant, list]).is_err());
    assert!(other.heap.changes().is_empty());
}

#[test]
fn frames_must_have_the_slots_that_their_instructions_expect() {
    let spoilers: [fn(&mut Machine); 6] = [
        |machine| machine.stack.push(Value::NONE),
        |machine| machine.frames[0].pc = 0x1000,
        |machine| machine.frames[0].role = Role::Call,
        |machine| machine.frames[1].role = Role::Answer,
        |machine| machine.frames[1].answers = 1,
        |machine| machine.stack[2] = Value::NONE,
    ];
    for spoil in spoilers {
        let mut machine = busy_machine();
        spoil(&mut machine);
        let result = restore(&machine, machine.save().unwrap());
        assert!(matches!(result, Err(ImageError::Malformed(_))));
    }
}

#[test]
fn an_image_needs_its_own_program() {
    let (machine, other) = (machine(), Machine::top_level(&[], unit("other"), budget(1000)));
    let result = restore(&other.unwrap(), machine.save().unwrap());
    assert_eq!(result.err(), Some(ImageError::OtherProgram(machine.program().hash())));
}
