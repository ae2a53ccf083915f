//! Every transcript's leaders flush their states as they go, and its followers never do. A new leader opens its state
//! from the store.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use waypoint_place::{Base, MemoryBase, Place, State, Visitor};

/// After this many records, flushes grow rare, because each is checked against the whole state.
const EAGER_RECORDS: usize = 16;

/// The store of one replica.
#[derive(Default)]
pub struct Flushing {
    stored: CountingBase,
    /// Each flush lasts until the next begins, so that records are applied during it.
    under_way: Option<State>,
    records: usize,
    pub written_bytes: usize,
}

#[derive(Clone, Default)]
struct CountingBase {
    keys: MemoryBase,
    reads: Arc<AtomicUsize>,
    largest_read_bytes: Arc<AtomicUsize>,
}

impl Base for CountingBase {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.reads.fetch_add(1, Relaxed);
        self.keys.get(key).inspect(|it| _ = self.largest_read_bytes.fetch_max(it.len(), Relaxed))
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        self.reads.fetch_add(1, Relaxed);
        self.keys.scan(prefix, from, &mut |key, value| {
            self.reads.fetch_add(1, Relaxed);
            self.largest_read_bytes.fetch_max(value.len(), Relaxed);
            visit(key, value)
        })
    }
}

impl Flushing {
    pub fn handle_committed(&mut self, place: &mut Place) {
        self.records += 1;
        if self.records > EAGER_RECORDS && !self.records.is_power_of_two() {
            return;
        }
        if let Some(copy) = self.under_way.take() {
            place.handle_flushed(&copy, &self.write(&copy));
        }
        self.under_way = place.begin_flush().current().cloned();
    }

    /// Flushes until nothing is left to flush, as a node does for an idle place.
    pub fn flush_all(&mut self, place: &mut Place) {
        self.under_way = None;
        while place.state().unflushed_bytes() > 0 {
            let copy = place.begin_flush().into_current();
            place.handle_flushed(&copy, &self.write(&copy));
        }
    }

    /// Flushes the state, and returns it as a node would have it after a restart.
    pub fn reopen(&mut self, state: &State) -> State {
        (self.under_way, self.records) = (None, 0);
        State::open(&self.write(state)).unwrap()
    }

    fn write(&mut self, copy: &State) -> Arc<dyn Base> {
        copy.cleared_prefixes().iter().for_each(|prefix| self.stored.keys.clear(prefix));
        copy.flush(&mut |key, value| {
            self.written_bytes += key.len() + value.map_or(0, <[u8]>::len);
            self.stored.keys.set(key, value)
        });
        let (reads, largest_read_bytes) = (self.reads(), self.largest_read_bytes());
        let base: Arc<dyn Base> = Arc::new(self.stored.clone());
        assert!(State::open(&base).unwrap() == *copy, "the store has another state");
        self.stored.reads.store(reads, Relaxed);
        self.stored.largest_read_bytes.store(largest_read_bytes, Relaxed);
        base
    }

    /// How many keys the place has asked for or been given.
    pub fn reads(&self) -> usize {
        self.stored.reads.load(Relaxed)
    }

    pub fn largest_read_bytes(&self) -> usize {
        self.stored.largest_read_bytes.load(Relaxed)
    }

    pub fn count_keys(&self) -> usize {
        let mut count = 0;
        self.stored.keys.scan(&[], &[], &mut |_, _| {
            count += 1;
            ControlFlow::Continue(())
        });
        count
    }

    pub fn size_bytes(&self) -> usize {
        let mut bytes = 0;
        self.stored.keys.scan(&[], &[], &mut |key, value| {
            bytes += key.len() + value.len();
            ControlFlow::Continue(())
        });
        bytes
    }
}
