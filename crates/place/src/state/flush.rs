//! Keeping a state in its host's store, at the cost of what has changed.
//!
//! The host takes a copy of the committed state from `Place::begin_flush`, and stores what [`State::flush`] gives in one atomic
//! write, on any thread. It then passes the copy and the new base to `Place::handle_flushed`. Only one
//! flush may be under way, and one that fails is simply dropped.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use super::State;
use crate::common::encoding::{self, FORMAT_VERSION, Malformed};
use crate::common::version::VERSION_16;
use crate::home::Home;
use crate::store::base::{Base, MemoryBase, SMALL_TABLES_BYTES_MAX, Setter};
use crate::store::collection::{Collection, Weight, listed};
use crate::store::keys::{self, Kind, Prefix};
use crate::store::shelf::AnyShelf;
use crate::store::stored_tables::StoredTables;
use crate::store::tables::Tables;

/// Of each shelf, a header keeps this much that has settled. So the batches of one night stay in it.
const SETTLED_BYTES_MAX: usize = 8 << 10;

/// What one replica knows of its own store.
#[derive(Clone, Default)]
pub struct Storage {
    base: Option<Arc<dyn Base>>,
    /// The homes that the place no longer has, and whose keys have yet to be deleted.
    dropped_homes: Vec<Home>,
}

/// Replicas agree whatever each has flushed.
impl PartialEq for Storage {
    fn eq(&self, _: &Storage) -> bool {
        true
    }
}

impl fmt::Debug for Storage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Storage").finish_non_exhaustive()
    }
}

impl State {
    // A home's collections are listed in `home/mod.rs`.
    listed! { own_collections, own_collections_mut, dyn Collection:
        ActiveResident => residents.active,
        ParkedResident => residents.parked.all,
        Outline => residents.parked.outlines,
        Alarm => alarms.all,
        Appointment => appointments.all,
        OutboxItem => outbox.items,
        QueuedLaunch => queue.waiting,
        OutsideCall => outside.calls,
        Swapped => swapped,
        Sighting => loss_recovery.sightings,
    }

    listed! { plain_shelves, plain_shelves_mut, dyn AnyShelf:
        TracedBatch => loss_recovery.batches,
        DoubtfulBatch => loss_recovery.doubtful,
        CancelledBatch => cancellations.cancelled_batches,
        KilledBatch => cancellations.killed_batches,
        ForgottenName => forgotten.unnumbered,
        ForgottenRange => forgotten.ranges.all,
    }

    pub(super) fn own_shelves(&self) -> impl Iterator<Item = (Kind, &dyn AnyShelf)> {
        self.plain_shelves().chain(self.batch_homes().map(|it| (Kind::HomesOfBatch, it as _)))
    }

    fn for_each_shelf(&mut self, mut visit: impl FnMut(Prefix, &mut dyn AnyShelf)) {
        self.plain_shelves_mut().for_each(|(kind, it)| visit(kind.prefix(0), it));
        self.batch_homes_mut().into_iter().for_each(|it| visit(Kind::HomesOfBatch.prefix(0), it));
        for home in self.all_homes_mut() {
            let number = home.number;
            home.shelves_mut().for_each(|(kind, it)| visit(kind.prefix(number), it));
        }
    }

    /// Lets the next flush take what has settled out of the header, if `committed_version` allows that.
    pub(crate) fn shelve(&mut self, committed_version: u8) {
        let settled_bytes_max = match committed_version >= VERSION_16 {
            true => SETTLED_BYTES_MAX.min(self.small_tables_bytes() as usize),
            false => usize::MAX,
        };
        let (header_bytes, mut has_shelved) = (self.header_bytes(), false);
        self.for_each_shelf(|_, it| has_shelved |= it.shelve(settled_bytes_max));
        if has_shelved || header_bytes != self.sum_header() {
            self.drop_tally();
        }
    }

    pub(super) fn weigh_collections(&self) -> Weight {
        let own = self.own_collections().map(|(_, it)| it.weight());
        let own = own.chain(self.own_shelves().map(|(_, it)| it.weight()));
        own.chain(self.stored_homes().chain(&self.storage.dropped_homes).map(Home::weight)).sum()
    }

    /// What [`State::flush`] gives the changes to.
    pub fn base(&self) -> Option<Arc<dyn Base>> {
        self.storage.base.clone()
    }

    /// A leader keeps tables of this size in all in memory.
    pub(crate) fn small_tables_bytes(&self) -> u64 {
        self.storage.base.as_ref().map_or(SMALL_TABLES_BYTES_MAX, |it| it.small_tables_bytes())
    }

    /// Makes this a speculative state. See [`StoredTables::take_rows`].
    pub(crate) fn take_rows(&mut self) -> Tables {
        self.tables.take_rows(self.small_tables_bytes())
    }

    /// The prefixes of the keys that have been dropped since the last flush. A flush deletes those first.
    pub fn cleared_prefixes(&self) -> Vec<Vec<u8>> {
        let of_collections =
            self.collections().flat_map(|(prefix, it)| it.cleared_prefixes(prefix));
        self.tables.cleared_prefixes().chain(of_collections).collect()
    }

    fn encode_header(&self) -> Vec<u8> {
        let mut header = self.clone();
        let tables = std::mem::take(&mut header.tables);
        header.for_each_collection(|_, it| it.detach());
        let dropped = Vec::from_iter(self.storage.dropped_homes.iter().map(|home| home.number));
        encoding::encode(FORMAT_VERSION, &(header, tables.totals(), dropped), 0)
    }

    /// For a test: the length of the header that a flush would write now, and what the accounts would have of it. It is
    /// `None` during a restore, and while a loss recovery of an earlier format notes the living agents.
    pub fn audit_header(&self) -> Option<(u64, u64)> {
        let mut state = self.clone();
        state.shelve(state.version);
        let counted = state.header_bytes() + state.usage().name_bytes + state.sessions.size_bytes();
        let counted = counted + state.outbox.bytes().total();
        (self.loss_recovery.seen.as_ref().is_none_or(BTreeMap::is_empty)
            && self.backup.loading_bytes() == 0)
            .then(|| (state.encode_header().len() as u64, counted))
    }

    /// Gives each other key that has changed since the last flush.
    pub fn flush(&self, set: &mut Setter<'_>) {
        set(keys::HEADER, Some(&self.encode_header()));
        self.tables.flush(set);
        self.collections().for_each(|(prefix, it)| it.flush(prefix, set));
    }

    /// The state that was last flushed to this base. Only the header and the work under way are read.
    pub fn open(base: &Arc<dyn Base>) -> Result<State, Malformed> {
        let missing = || Malformed("they have no header".to_owned());
        let (mut state, totals, dropped): (State, _, Vec<u32>) = encoding::decode(
            FORMAT_VERSION,
            &crate::store::header::read(&**base).ok_or_else(missing)?,
        )?;
        let home = |number| Home { number, ..Home::default() };
        state.storage.dropped_homes.extend(dropped.into_iter().map(home));
        state.storage.base = Some(base.clone());
        // The keys in the base are the backup's, and the state itself is still empty.
        if state.backup.loading_bytes() > 0 {
            state.tables = StoredTables::flushed(totals, &(Arc::new(MemoryBase::default()) as _));
            return Ok(state);
        }
        state.tables = StoredTables::flushed(totals, base);
        let mut error = None;
        state
            .for_each_collection(|prefix, it| error = error.take().or(it.open(prefix, base).err()));
        state.residents.parked.all.set_greatest_key(state.residents.next_id);
        state.homes.values_mut().for_each(|home| home.parts.set_greatest_keys());
        error.map_or(Ok(state), Err)
    }

    pub(crate) fn rebase(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.tables.rebase(&copy.tables, base);
        self.storage.base = Some(base.clone());
        let copies = BTreeMap::from_iter(copy.collections());
        self.for_each_collection(|prefix, own| {
            copies.get(&prefix).inspect(|copy| own.rebase(prefix, **copy as &dyn Any, base));
        });
        self.storage.dropped_homes.retain(|home| home.weight() != Weight::default());
    }

    /// Frees all that it keeps only because it has been read. A read writes no record, so no flush need follow it.
    pub(crate) fn drop_reads(&mut self) {
        self.for_each_collection(|_, it| it.drop_reads());
    }

    pub(super) fn drop_home(&mut self, mut home: Home) {
        home.maps_mut().for_each(|(_, map)| map.drop_all());
        if self.version >= VERSION_16 {
            home.shelves_mut().for_each(|(_, shelf)| shelf.drop_all());
        }
        self.storage.dropped_homes.push(home);
    }

    /// The homes that it holds, and those that are still arriving.
    pub(crate) fn stored_homes(&self) -> impl Iterator<Item = &Home> {
        let handovers = self.handovers.values().chain(self.partial_handovers.values());
        self.homes.values().chain(handovers.flat_map(|it| it.homes.values()))
    }

    fn all_homes_mut(&mut self) -> impl Iterator<Item = &mut Home> {
        let handovers = self.handovers.values_mut().chain(self.partial_handovers.values_mut());
        let handed_over = handovers.flat_map(|it| it.homes.values_mut());
        self.homes.values_mut().chain(handed_over).chain(&mut self.storage.dropped_homes)
    }

    fn collections(&self) -> impl Iterator<Item = (Prefix, &dyn Collection)> {
        let of_homes = self.stored_homes().chain(&self.storage.dropped_homes).flat_map(|home| {
            let maps = home.maps().map(|(kind, map)| (kind, map as &dyn Collection));
            let all = maps.chain(home.shelves().map(|(kind, shelf)| (kind, shelf as _)));
            all.map(|(kind, it)| (kind.prefix(home.number), it))
        });
        let own =
            self.own_collections().chain(self.own_shelves().map(|(kind, it)| (kind, it as _)));
        own.map(|(kind, it)| (kind.prefix(0), it)).chain(of_homes)
    }

    fn for_each_collection(&mut self, mut visit: impl FnMut(Prefix, &mut dyn Collection)) {
        self.own_collections_mut().for_each(|(kind, it)| visit(kind.prefix(0), it));
        for home in self.all_homes_mut() {
            let number = home.number;
            home.maps_mut().for_each(|(kind, map)| visit(kind.prefix(number), map));
        }
        self.for_each_shelf(|prefix, shelf| visit(prefix, shelf));
    }
}
