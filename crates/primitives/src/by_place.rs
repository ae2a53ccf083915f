//! A map from places to small values, in which a lookup takes one memory access.
//!
//! A node holds hundreds of these maps, and each has usually left the CPU cache by the time it is used
//! again, so a tree of three levels would cost at least three cache misses. Places are numbered
//! densely, so an id can be an index into an array. A corrupt id could be huge, so the array's length
//! is bounded, and higher ids go into a tree.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::PlaceId;

/// One message from the last of these places costs a replica some tens of kilobytes.
const DENSE_PLACES_MAX: usize = 2048;

/// A place that has never been given a value has the default.
#[derive(Clone, Debug, Default)]
pub struct ByPlace<V> {
    dense: Vec<V>,
    sparse: BTreeMap<PlaceId, V>,
}

impl<V: Copy + Default + PartialEq> ByPlace<V> {
    pub fn get(&self, place: PlaceId) -> V {
        let value = self.dense.get(place.0 as usize).or_else(|| self.sparse.get(&place));
        value.copied().unwrap_or_default()
    }

    pub fn get_mut(&mut self, place: PlaceId) -> &mut V {
        let at = place.0 as usize;
        if at >= DENSE_PLACES_MAX {
            return self.sparse.entry(place).or_default();
        }
        if at >= self.dense.len() {
            self.dense.resize(at + 1, V::default());
        }
        &mut self.dense[at]
    }

    pub fn given(&self) -> Vec<(PlaceId, V)> {
        let dense = (0..).map(PlaceId).zip(self.dense.iter().copied());
        let sparse = self.sparse.iter().map(|(place, value)| (*place, *value));
        dense.chain(sparse).filter(|(_, value)| *value != V::default()).collect()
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
        assert_eq!(all.dense.len(), DENSE_PLACES_MAX);
    }
}
