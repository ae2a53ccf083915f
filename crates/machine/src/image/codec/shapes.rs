//! Shapes: sequences of keys that an arena stores once, so that a record is only its values.
//!
//! A sequence gets into the table the second time that it is seen. That keeps out the dicts that
//! are maps rather than records, whose keys are data, and would crowd out the real shapes.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::heap::Region;
use crate::value::Value;

/// These two bound what a restore must decode before it can read its first record.
pub const SHAPES_MAX: usize = 256;
pub const SHAPE_KEYS_MAX: usize = 64;
const SIGHTINGS_MAX: usize = 4096;

pub type Shape = Box<[Value]>;

#[derive(Default)]
pub struct ShapeTable {
    shapes: Vec<Shape>,
    /// By the hash of the keys: their shape, or `None` if they have been seen only once.
    sightings: HashMap<u64, Option<usize>>,
    /// Records come in crowds, so the last shape is tried before hashing.
    latest: usize,
}

/// A key that means the same in every arena of a program.
pub fn is_shape_key(key: Value) -> bool {
    key.is_short_str() || key.as_object().is_some_and(|id| id.region() == Region::Frozen)
}

impl ShapeTable {
    /// Starts from an earlier arena's shapes, which its objects go on naming by position.
    pub fn inheriting(shapes: &[Shape]) -> ShapeTable {
        let sighting = |(index, shape): (usize, &Shape)| (hash(shape.iter().copied()), Some(index));
        let sightings = shapes.iter().enumerate().map(sighting).collect();
        ShapeTable { shapes: shapes.to_vec(), sightings, latest: 0 }
    }

    pub fn into_shapes(self) -> Vec<Shape> {
        self.shapes
    }

    #[inline]
    pub fn shape_of(&mut self, entries: &[(Value, Value)]) -> Option<usize> {
        if !self.fits(self.latest, entries) {
            self.latest = self.find_or_admit(entries)?;
        }
        Some(self.latest)
    }

    #[inline]
    fn fits(&self, shape: usize, entries: &[(Value, Value)]) -> bool {
        self.shapes.get(shape).is_some_and(|keys| {
            keys.len() == entries.len() && keys.iter().zip(entries).all(|(a, (b, _))| a == b)
        })
    }

    fn find_or_admit(&mut self, entries: &[(Value, Value)]) -> Option<usize> {
        let keys = || entries.iter().map(|(key, _)| *key);
        if !(1..=SHAPE_KEYS_MAX).contains(&entries.len()) || !keys().all(is_shape_key) {
            return None;
        }
        let hash = hash(keys());
        match self.sightings.get(&hash).copied() {
            Some(Some(shape)) => self.fits(shape, entries).then_some(shape),
            _ if self.shapes.len() == SHAPES_MAX => None,
            Some(None) => {
                self.sightings.insert(hash, Some(self.shapes.len()));
                self.shapes.push(keys().collect());
                Some(self.shapes.len() - 1)
            }
            None => {
                if self.sightings.len() >= SIGHTINGS_MAX {
                    self.sightings.retain(|_, shape| shape.is_some());
                }
                self.sightings.insert(hash, None);
                None
            }
        }
    }
}

fn hash(keys: impl Iterator<Item = Value>) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    keys.for_each(|key| key.hash(&mut hasher));
    hasher.finish()
}
