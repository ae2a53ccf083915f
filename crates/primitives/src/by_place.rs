//! A map from places to small values, in which a lookup takes one memory access.
//!
//! A node holds hundreds of these maps, and each has usually left the CPU cache by the time it is used
//! again, so a tree of three levels would cost at least three cache misses. Places are numbered
//! densely, so an id can be an index into an array. But a place of a large cluster may deal with few of the
//! others, and a corrupt id could be huge. So the array grows only as far as it stays well filled, and higher ids go into a sorted list.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::PlaceId;

/// The array grows once one in this many of its new entries would have a value.
const SPARSENESS_MAX: usize = 3;

/// A place that has never been given a value has the default.
#[derive(Clone, Debug, Default)]
pub struct ByPlace<V> {
    dense: Vec<V>,
    /// They all come after those.
    sparse: Vec<(PlaceId, V)>,
}

impl<V: Copy + Default + PartialEq> ByPlace<V> {
    pub fn get(&self, place: PlaceId) -> V {
        let listed = || self.position(place).ok().map(|at| &self.sparse[at].1);
        self.dense.get(place.0 as usize).or_else(listed).copied().unwrap_or_default()
    }

    pub fn get_mut(&mut self, place: PlaceId) -> &mut V {
        let index = place.0 as usize;
        if index >= self.dense.len() {
            let at = self.position(place).unwrap_or_else(|at| {
                self.sparse.insert(at, (place, V::default()));
                at
            });
            if (at + 1) * SPARSENESS_MAX <= index - self.dense.len() {
                return &mut self.sparse[at].1;
            }
            self.dense.reserve_exact(index + 1 - self.dense.len());
            self.dense.resize(index + 1, V::default());
            self.sparse.drain(..=at).for_each(|(each, value)| self.dense[each.0 as usize] = value);
            self.sparse.shrink_to(2 * self.sparse.len());
        }
        &mut self.dense[index]
    }

    fn position(&self, place: PlaceId) -> Result<usize, usize> {
        self.sparse.binary_search_by_key(&place, |(each, _)| *each)
    }

    pub fn given(&self) -> Vec<(PlaceId, V)> {
        let dense = (0..).map(PlaceId).zip(self.dense.iter().copied());
        dense
            .chain(self.sparse.iter().copied())
            .filter(|(_, value)| *value != V::default())
            .collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.dense.capacity() * size_of::<V>() + self.sparse.capacity() * size_of::<(PlaceId, V)>()
    }
}

impl<V: Copy + Default + PartialEq> PartialEq for ByPlace<V> {
    fn eq(&self, other: &Self) -> bool {
        self.given() == other.given()
    }
}

impl<V: Copy + Default + PartialEq + Serialize> Serialize for ByPlace<V> {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        self.given().serialize(bytes)
    }
}

impl<'de, V: Copy + Default + PartialEq + Deserialize<'de>> Deserialize<'de> for ByPlace<V> {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        let mut all = ByPlace::default();
        for (place, value) in Vec::<(PlaceId, V)>::deserialize(bytes)? {
            *all.get_mut(place) = value;
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wild_id_is_kept_and_takes_no_more_room_than_another() {
        let given = [(0, 1), (5, 2), (2047, 3), (2048, 4), (u32::MAX, 5)];
        let mut all = ByPlace::<u32>::default();
        given.iter().for_each(|(id, value)| *all.get_mut(PlaceId(*id)) = *value);
        let all: ByPlace<u32> = postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()).unwrap();
        assert!(given.iter().all(|(id, value)| all.get(PlaceId(*id)) == *value));
        assert_eq!((all.get(PlaceId(4)), all.get(PlaceId(9999))), (0, 0));
        assert!(all.memory_bytes() < 100);
    }

    #[test]
    fn it_takes_memory_only_for_the_places_that_have_values() {
        let (mut all, place) = (ByPlace::<u64>::default(), |step: u32| PlaceId(step * 1237 % 5000));
        for step in 0..5000 {
            *all.get_mut(place(step)) = u64::from(step) + 1;
            assert!(all.memory_bytes() <= 48 * (step as usize + 4));
        }
        assert!((0..5000).all(|step| all.get(place(step)) == u64::from(step) + 1));
        assert!(all.sparse.len() < 10, "a busy place finds each in one access");
    }
}
