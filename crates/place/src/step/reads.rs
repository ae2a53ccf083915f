//! What a step has learned from its place. The gate checks that it would still learn the same.
//!
//! | a step can learn | which is checked by |
//! |---|---|
//! | a row, or that there is none | [`Reads::rows`] |
//! | that a table exists, from any operation on it | [`Reads::tables`] |
//! | that a table does not exist | [`Reads::rows`], which then has `ABSENT_TABLES` |
//! | whether a name is bound, and to what kind of resource | [`Reads::bindings`] |
//! | the time of day | [`Reads::first_time`] |
//! | which places there are | `Effects::map_use` |
//! | that it is not cancelled | `Leader::has_missed_cancellation` |
//!
//! Its place's name, its random numbers and the answer that woke it cannot change while it runs. The steady clock only
//! times waits.

use smallvec::SmallVec;

use super::SeriesId;
use crate::ids::{Name, Timestamp};
use crate::outside::Bindings;
use crate::store::footprint::Footprint;
use crate::store::tables::Tables;

#[derive(Default)]
pub struct Reads {
    pub rows: Footprint,
    /// What its first wide scan is sure to read, from the moment at which it asks for that.
    pub first_scan: Footprint,
    /// The tables that it has used in any way.
    pub tables: SmallVec<[Name; 2]>,
    /// The place's bindings, if an answer has depended on them.
    pub bindings: Option<Bindings>,
    /// The answer to its first call of `now()`.
    pub first_time: Option<Timestamp>,
    /// Set if its copy of the tables was made some time before its ticket.
    pub has_early_copy: bool,
    /// The version of the place's tables that the step's copy was made from.
    pub version: u64,
    /// Set if the copy also has the writes of this series' earlier steps.
    pub series: Option<SeriesId>,
}

impl Reads {
    pub(super) fn add_table(&mut self, name: &str) {
        if let Err(at) = self.tables.binary_search_by(|it| it.as_str().cmp(name)) {
            self.tables.insert(at, name.into());
        }
    }

    /// Whether a name that the step has used may now stand for something else.
    pub fn has_stale_names(&self, tables: &Tables, bindings: &Bindings) -> bool {
        let kinds = |all: &Bindings| {
            Vec::from_iter(all.0.iter().map(|it| (it.0.clone(), it.1.binding.kind)))
        };
        !self.tables.iter().all(|name| tables.exists(name))
            || self.bindings.as_ref().is_some_and(|seen| kinds(seen) != kinds(bindings))
    }
}
