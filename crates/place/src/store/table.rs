//! One table. A small one is all in memory, so that using it never reads the base. A large one has only an
//! *overlay* in memory: the rows that have been written since the last flush.

use std::borrow::Cow;
use std::cmp::Ordering::{Equal, Less};
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::base::{Base, Setter};
use super::beneath::Beneath;
use super::keys;
use super::rows::{Rows, row_bytes};
use super::tables::Write;
use crate::ids::Name;

#[derive(Clone, Debug, Default)]
pub struct Table {
    rows: Rows,
    rest: Rest,
}

#[derive(Clone, Debug)]
enum Rest {
    /// Every row is in memory. The base has these, which share most of their pages.
    Nothing { flushed: Rows },
    /// The totals are those of the whole table.
    Beneath(Beneath, Totals),
}

impl Default for Rest {
    fn default() -> Rest {
        Rest::Nothing { flushed: Rows::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    pub bytes: u64,
}

impl Rest {
    /// Notes that the row in memory has gone from one [`size`] to the other.
    fn count(&mut self, key: &Name, [overlaid_bytes, new_bytes]: [u64; 2], old_bytes: Option<u64>) {
        let Rest::Beneath(beneath, totals) = self else { return };
        let old_bytes = match overlaid_bytes {
            0 => old_bytes.unwrap_or_else(|| size(key, beneath.get(key).as_deref())),
            bytes => bytes,
        };
        // The size may have come from a peer.
        totals.rows =
            (totals.rows + u64::from(new_bytes > 0)).saturating_sub((old_bytes > 0).into());
        totals.bytes = (totals.bytes + new_bytes).saturating_sub(old_bytes);
        // A row that comes and goes between two flushes leaves nothing behind.
        if new_bytes == 0 && old_bytes > 0 && (overlaid_bytes == 0 || beneath.get(key).is_some()) {
            beneath.delete(key.clone());
        }
    }
}

impl Table {
    /// A table all of whose rows are in the base. It reads them if they fit in `room_bytes`, and takes that room.
    pub fn flushed(
        name: &str,
        totals: Totals,
        base: &Arc<dyn Base>,
        room_bytes: &mut u64,
    ) -> Table {
        let (beneath, mut rows) = (Beneath::new(name, base), Rows::default());
        let Some(left_bytes) = room_bytes.checked_sub(totals.bytes) else {
            return Table { rows, rest: Rest::Beneath(beneath, totals) };
        };
        *room_bytes = left_bytes;
        let _ = beneath.scan("", |key, value| {
            rows.insert(key, value);
            ControlFlow::<()>::Continue(())
        });
        Table { rest: Rest::Nothing { flushed: rows.clone() }, rows }
    }

    pub fn totals(&self) -> Totals {
        match self.rest {
            Rest::Nothing { .. } => {
                Totals { rows: self.rows.len() as u64, bytes: self.rows.size_bytes() }
            }
            Rest::Beneath(_, totals) => totals,
        }
    }

    pub fn is_all_in_memory(&self) -> bool {
        matches!(self.rest, Rest::Nothing { .. })
    }

    pub fn memory_bytes(&self) -> u64 {
        self.rows.size_bytes() + self.beneath().map_or(0, |it| it.deleted.size_bytes())
    }

    fn beneath(&self) -> Option<&Beneath> {
        if let Rest::Beneath(beneath, _) = &self.rest { Some(beneath) } else { None }
    }

    pub fn bytes_at_hand(&self, key: &str) -> Option<usize> {
        self.rows.get(key).map(str::len).or(self.is_all_in_memory().then_some(0))
    }

    pub fn get(&self, key: &str) -> Option<Cow<'_, str>> {
        self.rows.get(key).map(Cow::Borrowed).or_else(|| self.beneath()?.get(key).map(Cow::Owned))
    }

    /// With `None` it deletes the row. If the caller knows the [`size`] of the row that is there, the base is not read.
    pub fn set(&mut self, key: Name, value: Option<Name>, old_bytes: Option<u64>) {
        let new_bytes = size(&key, value.as_deref());
        let overlaid_bytes = self.rows.set(key.clone(), value);
        self.rest.count(&key, [overlaid_bytes, new_bytes], old_bytes);
    }

    /// The same as each in turn, but quicker for neighbouring rows.
    pub fn set_all(&mut self, mut writes: &[Write]) {
        while let [first, ..] = writes {
            let rows = writes.iter().map_while(|it| Some((&*it.key, it.value.as_deref()?)));
            let done = self.rows.set_neighbours(rows, |at, overlaid_bytes| {
                let Write { key, value, old_bytes, .. } = &writes[at];
                self.rest.count(key, [overlaid_bytes, size(key, value.as_deref())], *old_bytes);
            });
            if done == 0 {
                self.set(first.key.clone(), first.value.clone(), first.old_bytes);
            }
            writes = &writes[done.max(1)..];
        }
    }

    /// Visits the rows in order, from this key on.
    pub fn scan<Stop>(
        &self,
        from: &str,
        mut visit: impl FnMut(&str, &str) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        let mut overlay = self.rows.starting_at(from);
        let mut newer = overlay.next();
        if let Some(beneath) = self.beneath() {
            beneath.scan(from, |key, value| {
                while let Some((newer_key, newer_value)) = newer
                    && let order @ (Less | Equal) = newer_key.cmp(key)
                {
                    newer = overlay.next();
                    visit(newer_key, newer_value)?;
                    if order == Equal {
                        return ControlFlow::Continue(());
                    }
                }
                visit(key, value)
            })?;
        }
        newer.into_iter().chain(overlay).try_for_each(|(key, value)| visit(key, value))
    }

    /// Gives the changes that make the base equal to this table.
    pub fn flush(&self, name: &str, set: &mut Setter<'_>) {
        let mut stored = keys::rows_of(name);
        let prefix_bytes = stored.len();
        // No JSON is empty, as the values of deleted keys are.
        let (Rest::Nothing { flushed: old } | Rest::Beneath(Beneath { deleted: old, .. }, _)) =
            &self.rest;
        for (key, value) in self.rows.changes_since(old) {
            stored.truncate(prefix_bytes);
            stored.extend(key.as_bytes());
            set(&stored, value.map(str::as_bytes));
        }
    }

    /// Moves onto the base that the flush of `copy` has made. It stays all in memory if the copy fits in `room_bytes`, and
    /// takes that room. Otherwise it keeps only what differs from the base.
    pub fn rebase(&mut self, name: &str, copy: &Table, base: &Arc<dyn Base>, room_bytes: &mut u64) {
        let (totals, mut rows) = (self.totals(), Rows::default());
        assert_eq!(self.is_all_in_memory(), copy.is_all_in_memory());
        // A leader's two states must decide alike, so only the copy counts.
        if copy.is_all_in_memory()
            && let Some(left_bytes) = room_bytes.checked_sub(copy.memory_bytes())
        {
            (*room_bytes, self.rest) = (left_bytes, Rest::Nothing { flushed: copy.rows.clone() });
            return;
        }
        let mut beneath = Beneath::new(name, base);
        let both = self.beneath().zip(copy.beneath()).into_iter();
        let deleted = both.flat_map(|(own, copied)| own.deleted.changes_since(&copied.deleted));
        let deleted = deleted.map(|(key, _)| (key, None));
        for (key, value) in self.rows.changes_since(&copy.rows).chain(deleted) {
            // A row that only the copy has touched may still be here, in the old base: this table may have
            // changed it and changed it back before the last flush.
            match value.map(Cow::Borrowed).or_else(|| self.get(key)) {
                Some(value) => rows.insert(key, &value),
                None if beneath.get(key).is_some() => beneath.delete(key.into()),
                None => {}
            }
        }
        *self = Table { rows, rest: Rest::Beneath(beneath, totals) };
    }

    /// A copy that shares no page of its rows with this table.
    pub fn repacked(&self) -> Table {
        Table { rows: self.rows.repacked(), rest: self.rest.clone() }
    }
}

/// What a row adds to a table's totals. It is zero only if there is no such row.
pub fn size(key: &str, value: Option<&str>) -> u64 {
    value.map_or(0, |value| row_bytes(key, value))
}

impl From<Rows> for Table {
    fn from(rows: Rows) -> Table {
        Table { rows, rest: Rest::default() }
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Table) -> bool {
        let compare = |key: &str, value: &str| match other.get(key).as_deref() == Some(value) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        };
        self.totals() == other.totals() && self.scan("", compare).is_continue()
    }
}

/// Every row, wherever it is.
impl Serialize for Table {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        let mut list = bytes.serialize_seq(Some(self.totals().rows as usize))?;
        let flow = self.scan("", |key, value| {
            list.serialize_element(&(key, value))
                .map_or_else(ControlFlow::Break, ControlFlow::Continue)
        });
        flow.break_value().map_or_else(|| list.end(), Err)
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Table, D::Error> {
        Rows::deserialize(bytes).map(Table::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::base::{MemoryBase, Visitor};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    fn rows(table: &Table, from: &str) -> Vec<(String, String)> {
        let mut rows = Vec::new();
        let _ = table.scan(from, |key, value| {
            rows.push((key.to_owned(), value.to_owned()));
            if rows.len() < 20 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        rows
    }

    #[test]
    fn flushes_that_overlap_writes_change_nothing_that_a_reader_can_see() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut unflushed) = (Table::default(), Table::default());
        let mut memory = MemoryBase::default();
        memory.set(&[keys::rows_of("u"), b"0".to_vec()].concat(), Some(b"another table's"));
        for round in 0..1000 {
            let (copy, deletes_percent) = (table.clone(), random.u8(..=100));
            for _ in 0..random.usize(..80) {
                let key = Name::from(random.u8(..40).to_string());
                let value = Name::from("7".repeat(random.choice([1, 2, 300]).unwrap()));
                let value = (random.u8(..100) >= deletes_percent).then_some(value);
                assert_eq!(table.get(&key), unflushed.get(&key));
                let old_bytes = random.bool().then(|| size(&key, unflushed.get(&key).as_deref()));
                table.set(key.clone(), value.clone(), old_bytes);
                unflushed.set(key.clone(), value, None);
                for from in ["", &key] {
                    assert_eq!(rows(&table, from), rows(&unflushed, from));
                }
            }
            // Every third flush fails.
            if round % 3 > 0 {
                copy.flush("t", &mut |key, value| memory.set(key, value));
                let base: Arc<dyn Base> = Arc::new(memory.clone());
                let room_bytes = random.choice([0, 2000, u64::MAX]).unwrap();
                table.rebase("t", &copy, &base, &mut { room_bytes });
                let opened = Table::flushed("t", copy.totals(), &base, &mut { room_bytes });
                assert_eq!(opened, copy);
                // A restart loses what came after the flush.
                if round % 5 == 0 {
                    unflushed = postcard::from_bytes(&postcard::to_stdvec(&copy).unwrap()).unwrap();
                    table = opened;
                }
            }
            assert_eq!(table.totals(), unflushed.totals());
            assert_eq!(postcard::to_stdvec(&table), postcard::to_stdvec(&unflushed));
        }
    }

    #[test]
    fn a_flush_costs_only_what_has_changed_and_lasted() {
        let (mut table, mut memory) = (Table::default(), MemoryBase::default());
        (0..1000).for_each(|key| table.set(key.to_string().into(), Some("1".into()), None));
        table.flush("t", &mut |key, value| memory.set(key, value));
        table.rebase("t", &table.clone(), &(Arc::new(memory) as Arc<dyn Base>), &mut 0);
        for (key, value) in [("5", Some("2")), ("6", None), ("brief", Some("3")), ("brief", None)] {
            table.set(key.into(), value.map(Name::from), None);
        }
        let mut changes = Vec::new();
        table.flush("t", &mut |key, value| changes.push((key.to_vec(), value.is_some())));
        assert_eq!(changes, [(b"\x01\x01t5".to_vec(), true), (b"\x01\x01t6".to_vec(), false)]);
    }

    #[test]
    fn rows_that_are_set_together_end_as_if_set_one_by_one() {
        let mut random = fastrand::Rng::with_seed(1);
        let base: Arc<dyn Base> = Arc::new(MemoryBase::default());
        let rest = Rest::Beneath(Beneath::new("t", &base), Totals { rows: 0, bytes: 0 });
        for mut together in [Table::default(), Table { rows: Rows::default(), rest }] {
            let mut singly = together.clone();
            for _ in 0..300 {
                let (mut key, count) = (random.u32(100..2000), random.usize(..40));
                let writes = Vec::from_iter((0..count).map(|_| {
                    key = key + random.u32(..6) - 1;
                    let length = if random.u8(..30) == 0 { 300 } else { random.usize(..20) };
                    let value = (length > 0).then(|| "7".repeat(length).into());
                    Write {
                        table: "t".into(),
                        key: format!("{key:04}").into(),
                        value,
                        old_bytes: None,
                    }
                }));
                together.set_all(&writes);
                writes.into_iter().for_each(|it| singly.set(it.key, it.value, None));
                assert!(together == singly);
            }
        }
    }

    /// It counts what its reads pass.
    #[derive(Default)]
    struct CountingBase {
        memory: MemoryBase,
        passed: AtomicUsize,
    }

    impl Base for CountingBase {
        fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
            self.passed.fetch_add(1, Relaxed);
            self.memory.get(key)
        }

        fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
            self.memory.scan(prefix, from, &mut |key, value| {
                self.passed.fetch_add(1, Relaxed);
                visit(key, value)
            });
        }
    }

    fn flush(table: &mut Table, earlier: &CountingBase, mut room_bytes: u64) -> Arc<CountingBase> {
        let mut memory = earlier.memory.clone();
        table.flush("t", &mut |key, value| memory.set(key, value));
        let base = Arc::new(CountingBase { memory, passed: earlier.passed.load(Relaxed).into() });
        table.rebase("t", &table.clone(), &(base.clone() as Arc<dyn Base>), &mut room_bytes);
        base
    }

    fn numbered(rows: usize) -> Table {
        let mut table = Table::default();
        (0..rows).for_each(|row| table.set(format!("job{row:05}").into(), Some("1".into()), None));
        table
    }

    #[test]
    fn emptying_a_queue_passes_each_deleted_row_only_a_few_times() {
        const JOBS: usize = 4000;
        let mut table = numbered(JOBS);
        let mut base = flush(&mut table, &CountingBase::default(), 0);
        for job in 0..JOBS {
            let first = table.scan("job", |key, _| ControlFlow::Break(Name::from(key)));
            assert_eq!(first, ControlFlow::Break(format!("job{job:05}").into()));
            table.set(first.break_value().unwrap(), None, None);
            if job % 1000 == 999 {
                base = flush(&mut table, &base, 0);
            }
        }
        assert_eq!(rows(&table, "job"), []);
        assert!(base.passed.load(Relaxed) < 15 * JOBS, "{:?}", base.passed);
    }

    #[test]
    fn a_speculative_table_that_outgrows_the_committed_one_keeps_its_rows() {
        let (mut committed, mut speculative) = (numbered(1), numbered(10));
        let mut memory = MemoryBase::default();
        for _ in 0..2 {
            let copy = committed.clone();
            copy.flush("t", &mut |key, value| memory.set(key, value));
            let base: Arc<dyn Base> = Arc::new(memory.clone());
            committed.rebase("t", &copy, &base, &mut 100);
            speculative.rebase("t", &copy, &base, &mut 100);
        }
        assert_eq!(rows(&speculative, ""), rows(&numbered(10), ""));
    }

    #[test]
    fn a_table_that_runs_several_flushes_ahead_keeps_its_own_rows() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let [mut committed, mut ahead, mut unflushed] = [(); 3].map(|()| Table::default());
            let (mut memory, mut log) = (MemoryBase::default(), Vec::new());
            for _ in 0..50 {
                for _ in 0..random.usize(..8) {
                    let key = Name::from(random.u8(..6).to_string());
                    let value =
                        random.choice([None, Some("1"), Some("2")]).unwrap().map(Name::from);
                    let old_bytes = Some(size(&key, ahead.get(&key).as_deref()));
                    ahead.set(key.clone(), value.clone(), old_bytes);
                    unflushed.set(key.clone(), value.clone(), None);
                    log.push((key, value, old_bytes));
                }
                for (key, value, old_bytes) in log.drain(..random.usize(..8).min(log.len())) {
                    committed.set(key, value, old_bytes);
                }
                let (copy, room_bytes) = (committed.clone(), random.u64(..100));
                copy.flush("t", &mut |key, value| memory.set(key, value));
                let base: Arc<dyn Base> = Arc::new(memory.clone());
                committed.rebase("t", &copy, &base, &mut { room_bytes });
                ahead.rebase("t", &copy, &base, &mut { room_bytes });
                assert_eq!(rows(&committed, ""), rows(&copy, ""));
                assert_eq!((rows(&ahead, ""), &ahead), (rows(&unflushed, ""), &unflushed));
            }
        }
    }

    #[test]
    fn a_small_table_never_reads_the_base() {
        let mut table = numbered(100);
        let base = flush(&mut table, &CountingBase::default(), 10_000);
        table.set("job00007".into(), None, None);
        assert_eq!((table.get("job00008").as_deref(), rows(&table, "").len()), (Some("1"), 20));
        assert_eq!(base.passed.load(Relaxed), 0);
    }
}
