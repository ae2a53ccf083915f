//! The bases that places read.
//!
//! A snapshot of the engine keeps all its files from being deleted, and an idle place may hold its base for
//! months. So for as long as a space does not change, its base is moved to each new snapshot, which has the same
//! keys. Only a base that is out of date keeps its files, and only a copy of a state holds one for long.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waypoint_engine::{Engine, Error, Snapshot};
use waypoint_node::{DiskFull, Space};
use waypoint_place::{Base, Finder, Visitor};

use super::failure::Failure;
use super::in_engine;

/// A reader that still has a snapshot so long after it was replaced is copying a state.
const HELD_FOR_LONG: Duration = Duration::from_secs(2);

pub struct Bases {
    engine: Arc<Engine>,
    failure: Arc<Failure>,
    state: Mutex<State>,
}

struct State {
    current: BTreeMap<Space, Weak<SpaceBase>>,
    newest: Arc<Snapshot>,
    /// To drop a snapshot may delete files. That is kept from the threads of readers, because the disk may hang.
    /// Each has the time at which it was replaced.
    older: Vec<(Arc<Snapshot>, Instant)>,
}

struct SpaceBase {
    space: waypoint_engine::Space,
    snapshot: Mutex<Arc<Snapshot>>,
    failure: Arc<Failure>,
}

impl Bases {
    pub fn new(engine: Arc<Engine>, failure: Arc<Failure>) -> Bases {
        let newest = Arc::new(engine.snapshot());
        let state = State { current: BTreeMap::new(), newest, older: Vec::new() };
        Bases { engine, failure, state: Mutex::new(state) }
    }

    /// No change may be under way.
    pub fn current(&self, space: Space) -> Arc<dyn Base> {
        let mut state = self.state.lock();
        state.current.get(&space).and_then(Weak::upgrade).unwrap_or_else(|| {
            let base = Arc::new(SpaceBase {
                space: in_engine(space),
                snapshot: Mutex::new(Arc::clone(&state.newest)),
                failure: Arc::clone(&self.failure),
            });
            state.current.insert(space, Arc::downgrade(&base));
            base
        })
    }

    /// Makes a change to these spaces, which their present bases must not see.
    pub fn change(
        &self,
        spaces: &[Space],
        make: impl FnOnce() -> Result<(), DiskFull>,
    ) -> Result<(), DiskFull> {
        let mut state = self.state.lock();
        let old: Vec<_> = spaces.iter().filter_map(|it| state.current.remove_entry(it)).collect();
        drop(state);
        let made = make().inspect_err(|_| self.state.lock().current.extend(old));
        self.refresh();
        made
    }

    /// Lets go of the files that compactions have replaced. Returns whether readers still hold some.
    pub fn refresh(&self) -> bool {
        let mut state = self.state.lock();
        let replaced = std::mem::replace(&mut state.newest, Arc::new(self.engine.snapshot()));
        state.older.push((replaced, Instant::now()));
        for base in state.current.values().filter_map(Weak::upgrade) {
            *base.snapshot.lock() = Arc::clone(&state.newest);
        }
        let unused: Vec<_> =
            state.older.extract_if(.., |(it, _)| Arc::strong_count(it) == 1).collect();
        let held = state.older.iter().rfind(|(_, since)| since.elapsed() >= HELD_FOR_LONG);
        self.engine.set_held(held.map(|(snapshot, _)| &**snapshot));
        let are_some_held = !state.older.is_empty();
        drop(state);
        drop(unused);
        are_some_held
    }
}

impl SpaceBase {
    fn snapshot(&self) -> Arc<Snapshot> {
        Arc::clone(&self.snapshot.lock())
    }
}

impl Base for SpaceBase {
    fn damaged(&self, reason: &str) -> ! {
        self.failure.stop(Error::Damaged(reason.to_owned()))
    }

    fn scan_once(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        let scanned = self.snapshot().scan_once(self.space, prefix, from, visit);
        scanned.unwrap_or_else(|error| self.failure.stop(error));
    }

    fn scan_stretches(&self, prefix: &[u8], from: &[u8], omitted: usize, visit: &mut Finder<'_>) {
        let scanned = self.snapshot().scan_stretches(self.space, prefix, from, omitted, visit);
        scanned.unwrap_or_else(|error| self.failure.stop(error));
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.snapshot().get(self.space, key).unwrap_or_else(|error| self.failure.stop(error))
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        let scanned = self.snapshot().scan(self.space, prefix, from, visit);
        scanned.unwrap_or_else(|error| self.failure.stop(error));
    }
}
