//! Two machines make the same random changes. One stays put, and the other hops and collects.

use super::*;

const LIMIT_BYTES: u64 = 150_000;

#[derive(Clone)]
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % bound
    }
}

/// A list or a dict at the end of a short walk from the root.
fn pick(machine: &Machine, dice: &mut Dice) -> Value {
    let mut here = state(machine);
    for _ in 0..dice.below(4) {
        let mut children = Vec::new();
        machine.heap.object(here).unwrap().unwrap().for_each_value(|child| children.push(child));
        children.retain(|it| machine.heap.items(*it).is_ok() || machine.heap.dict(*it).is_ok());
        if !children.is_empty() {
            here = children[dice.below(children.len())];
        }
    }
    here
}

fn change(machine: &mut Machine, dice: &mut Dice) {
    let (target, other) = (pick(machine, dice), pick(machine, dice));
    let heap = &mut machine.heap;
    let value = match dice.below(5) {
        0 => other,
        1 => heap.new_list(vec![other]).unwrap(),
        2 => heap.new_bytes(vec![1; dice.below(1500)]).unwrap(),
        _ => record(heap, dice.below(1000) as i64),
    };
    if dice.below(10) == 0 {
        heap.marked_to_move.extend(value.as_object());
    }
    let key = short(["id", "note", "next"][dice.below(3)]);
    match heap.list_mut(target) {
        Ok(items) if items.len() > 100 => items[dice.below(100)] = value,
        Ok(_) => heap.append(target, value).unwrap(),
        Err(_) if dice.below(3) == 0 => _ = heap.remove(target, key).unwrap(),
        Err(_) => _ = heap.insert(target, key, value).unwrap(),
    }
}

#[test]
fn hops_and_collections_change_nothing() {
    for seed in 0..8 {
        let mut dice = Dice(seed);
        let mut settled = with_records(machine(), 100);
        let mut roaming = with_records(machine_with(LIMIT_BYTES), 100);
        for _ in 0..150 {
            for _ in 0..dice.below(20) {
                change(&mut settled, &mut dice.clone());
                change(&mut roaming, &mut dice);
            }
            if settled.capture_frames(0).unwrap().bytes.len() as u64 > LIMIT_BYTES / 4 {
                break;
            }
            match dice.below(3) {
                0 => collect(&mut roaming).unwrap(),
                _ => roaming = hop_with(&roaming, LIMIT_BYTES),
            }
            assert_eq!(roaming.save_exact(), settled.save_exact(), "seed {seed}");
        }
    }
}
