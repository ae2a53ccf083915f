//! Turns a version 10 state into today's.
//!
//! Each type is converted field by field, so that a change to a live type fails to compile here. A conversion must:
//!
//! - **be the same at every replica.** It reads only the old state, and never an image, which may have been elided.
//! - **not fail.** It runs as a committed record is applied, when it is too late to refuse.
//! - **let the work in flight go on.** Every place converts before it sends or reads anything, but each was stopped
//!   at its own point of every protocol. For example, a letter in the outbox may or may not have been read.
//!
//! A place's counts of bytes are made afresh from the live sizes, so they return to zero when everything is removed.

mod cancellations;
mod channels;
mod claims;
mod homes;
mod launches;
mod leases;
mod losses;
mod output;
mod reports;
mod residents;
mod state;
mod tables;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::ids::{
    AgentId, Era, LaunchKey, Name, PlaceId, ResidentId, Sequence, SessionId, Timestamp,
};

pub trait Convert {
    type New;

    fn convert(self) -> Self::New;
}

/// For the shared types that are found beside frozen ones in a container.
macro_rules! unchanged {
    ($($name:ty),*) => {$(
        impl Convert for $name {
            type New = $name;

            fn convert(self) -> $name {
                self
            }
        }
    )*};
}

unchanged!(AgentId, Era, LaunchKey, Name, PlaceId, ResidentId, Sequence, SessionId, Timestamp);
unchanged!(String, u64);

impl<T: Convert> Convert for Option<T> {
    type New = Option<T::New>;

    fn convert(self) -> Self::New {
        self.map(T::convert)
    }
}

impl<T: Convert> Convert for Box<T> {
    type New = Box<T::New>;

    fn convert(self) -> Self::New {
        Box::new((*self).convert())
    }
}

impl<T: Convert + Clone> Convert for Arc<T> {
    type New = Arc<T::New>;

    fn convert(self) -> Self::New {
        Arc::new(Arc::unwrap_or_clone(self).convert())
    }
}

impl<T: Convert, E: Convert> Convert for Result<T, E> {
    type New = Result<T::New, E::New>;

    fn convert(self) -> Self::New {
        self.map(T::convert).map_err(E::convert)
    }
}

impl<A: Convert, B: Convert> Convert for (A, B) {
    type New = (A::New, B::New);

    fn convert(self) -> Self::New {
        (self.0.convert(), self.1.convert())
    }
}

impl<T: Convert> Convert for Vec<T> {
    type New = Vec<T::New>;

    fn convert(self) -> Self::New {
        self.into_iter().map(Convert::convert).collect()
    }
}

impl<T: Convert> Convert for VecDeque<T> {
    type New = VecDeque<T::New>;

    fn convert(self) -> Self::New {
        self.into_iter().map(Convert::convert).collect()
    }
}

impl<T: Convert> Convert for SmallVec<[T; 1]> {
    type New = SmallVec<[T::New; 1]>;

    fn convert(self) -> Self::New {
        self.into_iter().map(Convert::convert).collect()
    }
}

impl<T: Convert<New: Ord>> Convert for BTreeSet<T> {
    type New = BTreeSet<T::New>;

    fn convert(self) -> Self::New {
        self.into_iter().map(Convert::convert).collect()
    }
}

impl<K: Convert<New: Ord>, V: Convert> Convert for BTreeMap<K, V> {
    type New = BTreeMap<K::New, V::New>;

    fn convert(self) -> Self::New {
        self.into_iter().map(Convert::convert).collect()
    }
}

impl<V: Convert<New: Clone> + Clone> Convert for imbl::OrdMap<Name, V> {
    type New = imbl::OrdMap<Name, V::New>;

    fn convert(self) -> Self::New {
        self.into_iter().map(Convert::convert).collect()
    }
}
