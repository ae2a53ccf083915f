use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use waypoint_machine::{Answer, TableOperation};

use super::*;
use crate::store::base::{MemoryBase, Visitor};
use crate::store::table::size;
use crate::store::tables::{Transaction, Write};

/// It counts what its reads pass.
#[derive(Clone, Default)]
struct CountingBase {
    memory: MemoryBase,
    passed: Arc<AtomicUsize>,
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

/// The tables of a leader whose every write is committed at once.
#[derive(Default)]
struct Replica {
    stored: StoredTables,
    read: Tables,
    base: CountingBase,
}

impl Replica {
    /// Its table `t` has so many rows, all flushed.
    fn with_jobs(count: usize, small_bytes: u64) -> Replica {
        let mut replica = Replica::default();
        replica.create("t");
        replica.write("t", (0..count).map(|number| (job(number), Some("1".into()))));
        replica.flush(small_bytes);
        replica
    }

    fn create(&mut self, table: &str) {
        self.stored.create(table.into());
        self.read.create(table.into());
    }

    fn write(&mut self, table: &str, rows: impl IntoIterator<Item = (Name, Option<Name>)>) {
        let write = |(key, value)| Write { table: table.into(), key, value, old_bytes: None };
        let mut writes = Vec::from_iter(rows.into_iter().map(write));
        writes.iter_mut().for_each(|write| self.read.measure(write));
        let writes = Writes::pack(&writes);
        self.read.write_packed(&writes);
        self.stored.write(writes.into());
    }

    fn begin_flush(&mut self, small_bytes: u64) -> StoredTables {
        self.read.freeze(small_bytes);
        self.stored.clone()
    }

    fn end_flush(&mut self, copy: &StoredTables) -> Arc<dyn Base> {
        copy.cleared_prefixes().for_each(|prefix| self.base.memory.clear(&prefix));
        copy.flush(&mut |key, value| self.base.memory.set(key, value));
        let base: Arc<dyn Base> = Arc::new(self.base.clone());
        self.stored.rebase(copy, &base);
        self.read.rebase(&base);
        base
    }

    fn flush(&mut self, small_bytes: u64) {
        let copy = self.begin_flush(small_bytes);
        self.end_flush(&copy);
    }

    fn scan(&self, table: &str, after: Option<&str>, limit: usize) -> Vec<(Name, Name)> {
        let (prefix, after, limit) = (String::new(), after.map(String::from), Some(limit as _));
        let scan = TableOperation::Scan { prefix, after, limit };
        let Answer::Rows(rows) = Transaction::new(&self.read).perform(table, &scan) else {
            panic!()
        };
        rows.iter().map(|(key, value)| (key.into(), value.into())).collect()
    }

    fn get(&self, table: &str, key: &str) -> Answer {
        Transaction::new(&self.read).perform(table, &TableOperation::Get { key: key.into() })
    }
}

fn job(number: usize) -> Name {
    format!("job{number:05}").into()
}

type Model = BTreeMap<Name, BTreeMap<Name, Name>>;

fn assert_stores(stored: &StoredTables, model: &Model) {
    assert_eq!(postcard::to_stdvec(stored), postcard::to_stdvec(model));
    let sizes = model.values().flatten().map(|(key, value)| size(key, Some(value)));
    assert_eq!((stored.rows(), stored.size_bytes()), (sizes.clone().count() as u64, sizes.sum()));
    let backlogs = stored.tables.values().map(|table| table.backlog.size_bytes());
    assert_eq!(stored.memory_bytes(), backlogs.sum::<u64>());
}

fn change(replica: &mut Replica, model: &mut Model, random: &mut fastrand::Rng) {
    let table = Name::from(random.u8(..2).to_string());
    if random.u8(..150) == 0 {
        replica.stored.remove(table.clone());
        replica.read.remove(&table);
        return drop(model.remove(&table));
    }
    replica.create(&table);
    let (rows, deletes_percent) = (model.entry(table.clone()).or_default(), random.u8(..=100));
    let writes = BTreeMap::from_iter((0..random.choice([1, 1, 3, 30]).unwrap()).map(|_| {
        let key = format!("{}{}", random.u8(..40), random.choice(["", "", "\0"]).unwrap());
        let value = random.u8(..).to_string().repeat(random.choice([1, 2, 300]).unwrap());
        (Name::from(key), (random.u8(..100) >= deletes_percent).then(|| Name::from(value)))
    }));
    replica.write(&table, writes.clone());
    for (key, value) in writes {
        rows.remove(&key);
        rows.extend(value.map(|value| (key, value)));
    }
    let key = random.u8(..40).to_string();
    let expected = rows.get(&*key).map_or(Answer::Missing, |it| Answer::Json(it.to_string()));
    assert_eq!(replica.get(&table, &key), expected);
    for after in [None, Some(&*key)] {
        let later = rows.clone().into_iter().filter(|(key, _)| Some(&**key) > after);
        assert!(later.eq(replica.scan(&table, after, 1000)));
    }
}

#[test]
fn no_overlap_of_writes_drops_flushes_elections_and_restarts_changes_a_row() {
    let mut random = fastrand::Rng::with_seed(1);
    let (mut replica, mut model) = (Replica::default(), Model::new());
    for _ in 0..3000 {
        let small_bytes = random.choice([0, 0, 2000, u64::MAX]).unwrap();
        let (copy, copied_model) = (replica.begin_flush(small_bytes), model.clone());
        for _ in 0..random.usize(..12) {
            change(&mut replica, &mut model, &mut random);
            if random.u8(..20) == 0 {
                replica.read = replica.stored.open(small_bytes);
            }
        }
        // Otherwise the flush fails.
        if random.u8(..3) > 0 {
            let opened = StoredTables::flushed(copy.totals(), &replica.end_flush(&copy));
            assert_stores(&opened, &copied_model);
            // A restart loses what came after the flush.
            if random.u8(..8) == 0 {
                (replica.read, model) = (opened.open(small_bytes), copied_model);
                replica.stored = opened;
            }
        }
        (0..random.usize(..4)).for_each(|_| change(&mut replica, &mut model, &mut random));
        assert_stores(&replica.stored, &model);
    }
    let decoded = postcard::from_bytes(&postcard::to_stdvec(&replica.stored).unwrap()).unwrap();
    assert_stores(&decoded, &model);
}

#[test]
fn a_flush_costs_only_what_has_changed_and_lasted() {
    let mut replica = Replica::with_jobs(1000, 0);
    let brief = [("brief", Some("3")), ("brief", None)];
    let lasting = [("job00005", Some("7")), ("job00006", None), ("job00005", Some("2"))];
    for (key, value) in lasting.into_iter().chain(brief) {
        replica.write("t", [(key.into(), value.map(Name::from))]);
    }
    let mut changes = Vec::new();
    replica.stored.flush(&mut |key, value| changes.push((key.to_vec(), value.map(<[u8]>::to_vec))));
    let stored = |key: &str| [&keys::rows_of("t"), key.as_bytes()].concat();
    assert_eq!(changes, [(stored("job00005"), Some(b"2".to_vec())), (stored("job00006"), None)]);
}

#[test]
fn emptying_a_queue_passes_each_deleted_row_only_a_few_times() {
    const JOBS: usize = 4000;
    let mut replica = Replica::with_jobs(JOBS, 0);
    let mut copy = replica.begin_flush(0);
    for number in 0..JOBS {
        assert_eq!(replica.scan("t", None, 1)[0].0, job(number));
        replica.write("t", [(job(number), None)]);
        if number % 1000 == 999 {
            replica.end_flush(&copy);
            copy = replica.begin_flush(0);
        }
    }
    assert_eq!(replica.scan("t", None, 1), []);
    assert!(replica.base.passed.load(Relaxed) < 15 * JOBS, "{:?}", replica.base.passed);
}

#[test]
fn a_follower_reads_nothing_for_deletes_and_little_once_it_is_elected() {
    const DELETES: usize = 10_000;
    let Replica { mut stored, base, .. } = Replica::with_jobs(2 * DELETES, 0);
    let mut writes = Writes::new("t".into());
    (0..DELETES).for_each(|it| writes.push(&job(2 * it), None, size(&job(0), Some("1"))));
    stored.write(writes.into());
    assert_eq!((stored.rows(), base.passed.load(Relaxed)), (DELETES as u64, 0));

    let leader = Replica { read: stored.open(0), stored, base };
    assert!(leader.base.passed.load(Relaxed) < DELETES / 10, "{:?}", leader.base.passed);
    let keys = leader.scan("t", None, 2 * DELETES).into_iter().map(|(key, _)| key);
    assert!(keys.eq((0..DELETES).map(|it| job(2 * it + 1))));
}

#[test]
fn a_small_table_never_reads_the_base() {
    let mut replica = Replica::with_jobs(100, 10_000);
    replica.write("t", [(job(7), None)]);
    assert_eq!(replica.get("t", &job(8)), Answer::Json("1".into()));
    assert_eq!(replica.scan("t", None, 100).len(), 99);
    assert_eq!(replica.base.passed.load(Relaxed), 0);
}
