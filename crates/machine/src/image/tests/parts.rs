//! A large image's objects are checked a part at a time, when they are read.

use super::*;

const BLOB_BYTES: usize = 200_000;

fn with_blob() -> Machine {
    let mut machine = machine();
    let blob: Vec<u8> = (0..BLOB_BYTES).map(|index| (index % 251) as u8).collect();
    let blob = machine.heap.new_bytes(blob).unwrap();
    set_state(&mut machine, vec![blob]);
    machine
}

#[test]
fn damage_that_is_carried_along_is_noticed_when_it_is_read() {
    let original = with_blob();
    let mut image = original.save().unwrap().to_vec();
    image[BLOB_BYTES / 2] ^= 1;
    let mut machine = restore(&original, image.into()).unwrap();
    for number in 0..20 {
        let record = record(&mut machine.heap, number);
        machine.heap.append(state(&machine), record).unwrap();
        machine = restore(&original, machine.save().unwrap()).unwrap();
    }
    assert!(machine.heap.object(item(&machine, 0)).is_err());
    assert!(machine.save_exact().is_err());
}

#[test]
fn any_accident_is_noticed_by_a_verification_and_no_forgery_causes_a_panic() {
    let original = with_records(machine(), 1200);
    let image = original.save().unwrap();
    let tail = image.len() - 200;
    for index in (0..tail).step_by(97).chain(tail..image.len()) {
        let mut damaged = image.to_vec();
        damaged[index] ^= 4;
        let program = Arc::clone(original.program());
        assert!(Machine::verify_image(program, damaged.clone().into(), budget(1 << 30)).is_err());
        if let Ok(mut forged) = restore(&original, crate::image::header::seal(damaged)) {
            _ = forged.heap.get_mut(Id::restored(700));
            _ = (forged.save(), forged.save_exact());
        }
    }
}

#[test]
fn parts_stay_true_and_few_however_the_objects_change() {
    let mut settled = with_records(machine(), 3000);
    let mut roaming = hop(&settled);
    for visit in 0..100 {
        for machine in [&mut settled, &mut roaming] {
            let record = item(machine, visit * 7919 % 3000);
            let note = machine.heap.new_bytes(vec![1; visit * 331 % 20_000]).unwrap();
            machine.heap.insert(record, short("note"), note).unwrap();
        }
        roaming = hop(&roaming);
    }
    let exact = settled.save_exact().unwrap();
    assert_eq!(roaming.save_exact().unwrap(), exact);
    assert!(roaming.save().unwrap().len() < exact.len() + exact.len() / 100);
}
