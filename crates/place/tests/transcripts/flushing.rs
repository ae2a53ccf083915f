//! Every transcript's leaders flush their states as they go, and its followers never do.

use std::sync::Arc;

use waypoint_place::{Base, MemoryBase, Place, State};

/// After this many records, flushes grow rare, because each copies the header.
const EAGER_RECORDS: usize = 16;

/// The store of one replica.
#[derive(Default)]
pub struct Flushing {
    stored: MemoryBase,
    /// Each flush lasts until the next begins, so that records are applied during it.
    under_way: Option<State>,
    records: usize,
}

impl Flushing {
    pub fn handle_committed(&mut self, place: &mut Place) {
        self.records += 1;
        if self.records > EAGER_RECORDS && !self.records.is_power_of_two() {
            return;
        }
        if let Some(copy) = self.under_way.take() {
            copy.flush(&mut |key, value| self.stored.set(key, value));
            let base: Arc<dyn Base> = Arc::new(self.stored.clone());
            assert!(State::open(&base).unwrap() == copy, "the store has another state");
            place.handle_flushed(&copy, &base);
        }
        self.under_way = place.state().current().cloned();
    }
}
