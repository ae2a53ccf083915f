//! Items that wait by place, and leave in runs that are each for one place.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};

use waypoint_place::PlaceId;

/// A longer run would save a place little more, and would leave the others idle.
const RUN_MAX: usize = 128;

/// The places take turns, and each one's items stay in their order.
pub struct Rota<T> {
    /// None is empty.
    waiting: BTreeMap<PlaceId, VecDeque<T>>,
    turns: VecDeque<PlaceId>,
}

impl<T> Rota<T> {
    pub fn new() -> Rota<T> {
        Rota { waiting: BTreeMap::new(), turns: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, place: PlaceId, item: T) {
        let items = self.waiting.entry(place).or_default();
        if items.is_empty() {
            self.turns.push_back(place);
        }
        items.push_back(item);
    }

    /// Takes a run of the place whose turn it is.
    pub fn pop(&mut self) -> VecDeque<T> {
        match self.turns.pop_front().map(|place| self.waiting.entry(place)) {
            Some(Entry::Occupied(mut items)) if items.get().len() > RUN_MAX => {
                self.turns.push_back(*items.key());
                items.get_mut().drain(..RUN_MAX).collect()
            }
            Some(Entry::Occupied(items)) => items.remove(),
            _ => VecDeque::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_with_many_items_shares_its_turns_and_keeps_their_order() {
        let mut rota = Rota::new();
        (0..300).for_each(|item| rota.push(PlaceId(7), item));
        for (place, item) in [(2, 1000), (1, 2000), (2, 1001)] {
            rota.push(PlaceId(place), item);
        }
        assert_eq!(rota.pop(), Vec::from_iter(0..128));
        assert_eq!(rota.pop(), [1000, 1001]);
        rota.push(PlaceId(2), 1002);
        assert_eq!(rota.pop(), [2000]);
        assert_eq!(rota.pop(), Vec::from_iter(128..256));
        assert_eq!(rota.pop(), [1002]);
        assert_eq!(rota.pop(), Vec::from_iter(256..300));
        assert!(rota.is_empty() && rota.pop().is_empty());
    }
}
