//! The budget is judged on live data alone, wherever that data is.

use super::*;

const LIMIT_BYTES: u64 = 1 << 20;

/// Allocates as an interpreter would, and counts the collections.
fn churn(machine: &mut Machine, records: i64) -> usize {
    let mut collections = 0;
    for number in 0..records {
        record(&mut machine.heap, number);
        if machine.heap.wants_collection() {
            collect(machine).unwrap();
            collections += 1;
        }
    }
    collections
}

#[test]
fn garbage_near_the_limit_neither_fails_nor_thrashes() {
    let mut machine = with_records(machine_with(LIMIT_BYTES), 4300);
    assert!(machine.heap.used_bytes() as u64 > LIMIT_BYTES * 95 / 100);
    assert!(churn(&mut machine, 50_000) < 50);
}

#[test]
fn restored_objects_count_while_they_live_and_no_longer() {
    let original = with_records(machine_with(LIMIT_BYTES), 3000);
    let restored = hop_with(&original, LIMIT_BYTES);
    assert_eq!(restored.heap.used_bytes(), original.heap.used_bytes());

    let old = state(&restored);
    let mut replaced = with_records(restored, 3000);
    replaced.stack[0] = old;
    assert_eq!(replaced.save(), Err(ImageError::OverBudget));
    assert!(collect(&mut replaced).is_err());

    let young = record(&mut replaced.heap, 0);
    replaced.heap.append(old, young).unwrap();
    replaced.stack[0] = Value::NONE;
    collect(&mut replaced).unwrap();
    assert_eq!(replaced.heap.used_bytes(), original.heap.used_bytes());
    assert_eq!(replaced.save(), original.save());
}

#[test]
fn an_image_over_the_budget_is_refused() {
    let machine = with_records(machine(), 100);
    let result = Machine::restore(machine.program().clone(), machine.save().unwrap(), budget(1000));
    assert_eq!(result.err(), Some(ImageError::OverBudget));
}

#[test]
fn a_string_counts_once_and_not_for_what_was_appended_to_it() {
    let mut machine = machine();
    let start = machine.heap.new_str("é".repeat(500)).unwrap();
    let kept = machine.heap.concatenate(start, short("kept")).unwrap();
    let tail = machine.heap.new_str("x".repeat(100_000)).unwrap();
    machine.heap.concatenate(kept, tail).unwrap();
    *state_mut(&mut machine) = kept;
    collect(&mut machine).unwrap();
    assert_eq!(machine.heap.used_bytes(), OBJECT_BYTES + 1004);

    let longer = machine.heap.concatenate(kept, short("!")).unwrap();
    assert_eq!(machine.heap.str(&longer).unwrap(), "é".repeat(500) + "kept!");
    let restored = hop(&machine);
    assert_eq!(restored.heap.char_count(state(&restored)).unwrap(), 504);
}
