//! A small value for each place that has been heard of, found with one look at memory.
//!
//! A node holds hundreds of these and comes back to each only after it has left the cache, so a
//! tree's three levels are three misses. Here the entries lie in order in one array. Places are
//! numbered densely, and so an id says very nearly where its entry is. The array grows with the
//! entries and never with an id, which may be garbled.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::PlaceId;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByPlace<V> {
    entries: Vec<(PlaceId, V)>,
    /// Of the last entry, which is not worth a miss of its own.
    highest: PlaceId,
}

impl<V: Default> ByPlace<V> {
    pub fn get(&self, place: PlaceId) -> Option<&V> {
        self.search(place).ok().map(|at| &self.entries[at].1)
    }

    pub fn get_or_default(&mut self, place: PlaceId) -> &mut V {
        let at = self.search(place).unwrap_or_else(|at| {
            self.entries.insert(at, (place, V::default()));
            self.highest = self.highest.max(place);
            at
        });
        &mut self.entries[at].1
    }

    /// Where it is, or where it belongs.
    fn search(&self, place: PlaceId) -> Result<usize, usize> {
        if self.entries.is_empty() || place > self.highest {
            return Err(self.entries.len());
        }
        let share = u64::from(place.0) * self.entries.len() as u64;
        let guess = (share / (u64::from(self.highest.0) + 1)) as usize;
        // Ids differ by at least one, so it is no further off than its id is from the one found.
        let found = self.entries[guess].0;
        let distance = found.0.abs_diff(place.0) as usize;
        let (start, end) = match found < place {
            true => (guess + 1, self.entries.len().min(guess.saturating_add(distance) + 1)),
            false => (guess.saturating_sub(distance), guess + 1),
        };
        let within = self.entries[start..end].binary_search_by_key(&place, |(each, _)| *each);
        within.map(|at| start + at).map_err(|at| start + at)
    }
}

impl<V: Serialize> Serialize for ByPlace<V> {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        bytes.collect_map(self.entries.iter().map(|(place, value)| (place, value)))
    }
}

/// By way of a tree, so that no bytes can leave it out of order.
impl<'de, V: Deserialize<'de>> Deserialize<'de> for ByPlace<V> {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        let entries = Vec::from_iter(BTreeMap::<PlaceId, V>::deserialize(bytes)?);
        let highest = entries.last().map(|(place, _)| *place).unwrap_or_default();
        Ok(ByPlace { entries, highest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree_whether_ids_are_dense_or_wild() {
        let mut random = fastrand::Rng::with_seed(1);
        for highest in [0, 5, 600, 100_000, u32::MAX] {
            let (mut ours, mut tree) = (ByPlace::<u32>::default(), BTreeMap::new());
            for _ in 0..3000 {
                let drawn = random.u32(..=highest) >> random.u32(..3);
                let place = PlaceId(if random.u8(..) == 0 { highest } else { drawn });
                assert_eq!(ours.get(place), tree.get(&place));
                *ours.get_or_default(place) += 1;
                *tree.entry(place).or_default() += 1;
            }
            assert_eq!(ours.entries, Vec::from_iter(tree));
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&ours).unwrap()), Ok(ours));
        }
    }
}
