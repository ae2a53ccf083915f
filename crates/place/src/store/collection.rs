//! What a flush needs from each typed collection, and how their keys and values become bytes.

use std::any::Any;
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::base::{Base, Setter};
use super::keys::Prefix;
use crate::common::encoding::{self, FORMAT_VERSION, Malformed};

/// A part of a state that has keys of its own.
pub trait Collection: Any {
    /// The prefixes of the keys that a flush must delete from the base first.
    fn cleared_prefixes(&self, _: Prefix) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// Gives the other changes that make the base equal to it.
    fn flush(&self, prefix: Prefix, set: &mut Setter<'_>);

    /// That of the values which a flush would take out of memory.
    fn weight(&self) -> Weight;

    /// Frees the values that it keeps only because they have been read.
    fn drop_reads(&mut self) {}

    /// Leaves only what a header holds of it.
    fn detach(&mut self);

    /// Makes a detached collection the one that was flushed to this base.
    fn open(&mut self, prefix: Prefix, base: &Arc<dyn Base>) -> Result<(), Malformed>;

    /// Moves onto the base that the flush of `copy` has made.
    fn rebase(&mut self, prefix: Prefix, copy: &dyn Any, base: &Arc<dyn Base>);
}

/// What some values take in memory, and how much of that makes a flush due.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weight {
    pub memory_bytes: u64,
    pub unflushed_bytes: u64,
}

impl AddAssign for Weight {
    fn add_assign(&mut self, other: Weight) {
        self.memory_bytes += other.memory_bytes;
        self.unflushed_bytes += other.unflushed_bytes;
    }
}

impl SubAssign for Weight {
    fn sub_assign(&mut self, other: Weight) {
        self.memory_bytes -= other.memory_bytes;
        self.unflushed_bytes -= other.unflushed_bytes;
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Weight>>(all: I) -> Weight {
        let mut sum = Weight::default();
        all.for_each(|each| sum += each);
        sum
    }
}

pub fn encode_value(value: &impl Serialize, size_hint: usize) -> Vec<u8> {
    encoding::encode(FORMAT_VERSION, value, size_hint)
}

pub fn decode_value<V: DeserializeOwned>(stored: &[u8]) -> Result<V, Malformed> {
    encoding::decode(FORMAT_VERSION, stored)
}

/// Defines two methods that list some fields as trait objects, one of them for changing the fields.
macro_rules! listed {
    ($name:ident, $name_mut:ident, $object:ty: $($kind:ident => $($field:ident).+,)+) => {
        #[inline]
        pub(crate) fn $name(&self) -> impl Iterator<Item = ($crate::store::keys::Kind, &$object)> {
            [$(($crate::store::keys::Kind::$kind, &self.$($field).+ as &$object)),+].into_iter()
        }

        pub(crate) fn $name_mut(
            &mut self,
        ) -> impl Iterator<Item = ($crate::store::keys::Kind, &mut $object)> {
            [$(($crate::store::keys::Kind::$kind, &mut self.$($field).+ as &mut $object)),+].into_iter()
        }
    };
}

pub(crate) use listed;
