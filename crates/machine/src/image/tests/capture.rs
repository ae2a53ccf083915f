//! Parts of a machine: what is copied, what moves, and what cannot go.

use super::*;
use crate::error::Cause;

#[test]
fn a_parcel_is_a_copy_that_keeps_sharing_and_marks() {
    let mut machine = hop(&with_records(machine(), 3));
    let (list, marked) = (state(&machine), item(&machine, 1));
    machine.heap.append(list, list).unwrap();
    machine.heap.marked_to_move.extend(marked.as_object());
    let captured = machine.capture_value(list).unwrap();
    assert_eq!(captured.moved, [marked.as_object().unwrap()]);
    assert!(machine.heap.dict(marked).is_ok());

    machine.heap.entomb(&captured.moved);
    assert!(matches!(*machine.heap.dict(marked).unwrap_err().0, Cause::Raise(Type::Moved, _)));
    assert!(machine.capture_value(list).unwrap().moved.is_empty());

    let copy = machine.unpack_message(&captured.bytes).unwrap();
    let items = machine.heap.items(copy).unwrap();
    assert_ne!(copy, list);
    assert_eq!(items[3], copy);
    assert!(machine.heap.marked_to_move.contains(&items[1].as_object().unwrap()));
    assert_eq!(machine.capture_value(copy).unwrap().bytes, captured.bytes);
}

#[test]
fn a_parcel_can_fill_the_holes_that_a_collection_left() {
    let mut machine = with_everything(with_records(machine(), 5));
    collect(&mut machine).unwrap();
    let parcel = machine.capture_value(state(&machine)).unwrap().bytes;
    let copy = machine.unpack_message(&parcel).unwrap();
    assert_has_everything(&machine.heap, copy);
}

#[test]
fn a_running_generator_goes_only_with_its_frame() {
    let mut machine = machine();
    let running = machine.heap.allocate(generator(GeneratorState::Running)).unwrap();
    call(&mut machine, Role::Boundary, Value::NONE);
    call(&mut machine, Role::Generator, running);
    call_from_generator(&mut machine, running);

    let outer = machine.capture_frames(1).unwrap();
    assert_eq!(outer.moved, [running.as_object().unwrap()]);
    assert_eq!(restore(&machine, outer.bytes).unwrap().frames.len(), 3);
    for refused in [machine.capture_frames(3), machine.capture_value(running)] {
        assert!(matches!(*refused.err().unwrap().0, Cause::Raise(Type::TypeError, _)));
    }
}

fn call_from_generator(machine: &mut Machine, anchor: Value) {
    call(machine, Role::Boundary, anchor);
    machine.frames[2].pc = YIELD_PC;
}
