//! Loads, reads and changes rows as one node of a night with large tables would, and checks what it reads.
//!
//! `cargo bench -p waypoint-engine -- [GROUPS [FLUSHES]] [uniform] [points] [thrifty] [trimmed]`. It writes under `TMPDIR`.
//! Each run makes the same visits, so its bytes differ only if the page cache does.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::ControlFlow::Continue;

use fastrand::Rng;
use waypoint_engine::{Batch, Engine, Options, Snapshot, Space};
use waypoint_place::{Found, Stretch};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TABLE: &str = "\x01\x05stock";
/// Groups have their full size, and the first has a fifth of all the ranges and 15% of the visits.
const GROUP_RANGES: usize = 685;
const HUB_PERCENT: u8 = 15;
/// Each group loads its ranges in so many flushes.
const LOAD_FLUSHES: usize = 60;
const GROUP_SLEEPERS: usize = 800;
const SLEEPER_BYTES: usize = 4400;
/// For each group on average, between two flushes.
const GROUP_VISITS: usize = 50;
/// A group waits until it has so many changed rows.
const FLUSHED_ROWS_MIN: usize = 400;
const GROUP_CACHE_BYTES: u64 = 900 << 10;
const REPORTS: usize = 2;
const REPLICAS: usize = 3;
const CHANGED_ROWS: usize = 10;

/// How often each row has changed, by group and range.
type Revisions = Vec<Vec<Vec<u32>>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    group: usize,
    range: usize,
    number: usize,
}

impl Row {
    fn space(self) -> Space {
        Space { group: self.group as u32, generation: 0 }
    }

    /// What the keys of one scan begin with.
    fn prefix(self) -> String {
        format!("{TABLE}aisle-{:07}/", self.range)
    }

    fn key(self) -> Vec<u8> {
        format!("{TABLE}aisle-{:07}/{:03}", self.range, self.number).into_bytes()
    }

    /// About 110 bytes, of which half are random.
    fn value(self, revisions: &Revisions) -> Vec<u8> {
        let Row { group, range, number } = self;
        let mut random = Rng::with_seed((group << 40 | range << 10 | number) as u64);
        let (rev, mut lot) = (revisions[group][range][number], [0; 48]);
        let (qty, price, day) =
            (random.u32(..1000) + rev, random.u32(..100_000), random.u8(10..29));
        let mut value = Vec::with_capacity(128);
        let _ =
            write!(value, r#"{{"qty":{qty},"rev":{rev},"price":{price},"date":"2026-01-{day}""#);
        random.fill(&mut lot);
        value.extend(br#","lot":""#.iter().copied().chain(lot.map(|it| b'#' + it % 91)));
        value.extend(br#""}"#);
        value
    }
}

fn has(word: &str) -> bool {
    std::env::args().any(|it| it == word)
}

/// About Zipf 1.0.
fn skewed(random: &mut Rng, count: usize) -> usize {
    ((count + 1) as f64).powf(random.f64()) as usize - 1
}

/// About Zipf 0.8.
fn less_skewed(random: &mut Rng, count: usize) -> usize {
    let root = 1.0 + random.f64() * (((count + 1) as f64).powf(0.2) - 1.0);
    (root.powi(5) as usize).min(count) - 1
}

/// The number after this label in one of the kernel's files on this process.
fn own(file: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != label).nth(1).unwrap().parse().unwrap()
}

/// For reads, flushes and compactions: microseconds of CPU, requests to read, bytes read, those that came from the disk,
/// and bytes written.
#[derive(Default)]
struct Accounts([[f64; 5]; 3]);

impl Accounts {
    fn charge(&mut self, which: usize, work: impl FnOnce()) {
        let io = || ["syscr:", "rchar:", "read_bytes:", "wchar:"].map(|label| own("io", label));
        let cpu = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let (io_before, cpu_before) = (io(), cpu());
        work();
        let (time, [micros, others @ ..]) = (cpu() - cpu_before, &mut self.0[which]);
        *micros += time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3;
        others.iter_mut().zip(io()).zip(io_before).for_each(|((sum, now), old)| *sum += now - old);
    }

    fn write(&mut self, engine: &Engine, revisions: &Revisions, rows: impl Iterator<Item = Row>) {
        let made = Vec::from_iter(rows.map(|it| (it.space(), it.key(), it.value(revisions))));
        self.charge(1, || {
            let mut batch = Batch::default();
            made.iter().for_each(|(space, key, value)| batch.set(*space, key, Some(value)));
            engine.flush(&mut batch).unwrap();
        });
        let trims = has("trimmed");
        self.charge(2, || while engine.compact().unwrap() || trims && engine.trim().unwrap() {});
    }

    fn report(self, unit: &str, count: usize, stored_bytes: u64) {
        print!("{unit}:");
        for (name, account) in ["read", "flush", "compact"].into_iter().zip(self.0) {
            let [micros, requests, read, fetched, written] = account.map(|it| it / count as f64);
            print!(" {name} {micros:.1} µs, {requests:.2} requests, {read:.0} B in");
            print!(" ({fetched:.0} from the disk), {written:.0} B out;");
        }
        println!(" {} MB stored", stored_bytes / 1_000_000);
    }
}

/// Gathers a range as a step does.
fn scan(snapshot: &Snapshot, space: Space, prefix: &[u8], rows: &mut Stretch) {
    rows.clear();
    let mut visit = |found: Found<'_>| {
        match found {
            Found::One(key, value) => rows.push(key, value),
            Found::Many(stretch, entries) => rows.push_all(stretch, entries),
        }
        Continue(())
    };
    snapshot.scan_stretches(space, prefix, b"", TABLE.len(), &mut visit).unwrap();
}

/// Reads each of these rows, with the rest of its range unless the visits are to points.
fn read(accounts: &mut Accounts, engine: &Engine, revisions: &Revisions, rows: &[Row]) {
    let made = rows.iter().map(|it| (it, it.prefix(), it.key(), it.value(revisions)));
    let (made, snapshot, is_point) = (Vec::from_iter(made), engine.snapshot(), has("points"));
    let mut found = Stretch::default();
    accounts.charge(0, || {
        for (row, prefix, key, value) in &made {
            if is_point {
                assert_eq!(snapshot.get(row.space(), key).unwrap().as_ref(), Some(value));
                continue;
            }
            scan(&snapshot, row.space(), prefix.as_bytes(), &mut found);
            assert_eq!(found.len(), revisions[row.group][row.range].len());
            let _ = Found::Many(&found, row.number..row.number + 1).try_for_each(|_, it| {
                assert_eq!(it, value);
                Continue::<()>(())
            });
        }
    });
}

fn load(engine: &Engine, revisions: &Revisions, random: &mut Rng) {
    let mut accounts = Accounts::default();
    for flush in 0..LOAD_FLUSHES {
        let rows = revisions.iter().enumerate().flat_map(|(group, ranges)| {
            let [start, end] = [flush, flush + 1].map(|it| it * ranges.len() / LOAD_FLUSHES);
            (start..end).flat_map(move |range| {
                (0..ranges[range].len()).map(move |number| Row { group, range, number })
            })
        });
        accounts.write(engine, revisions, rows);
    }
    let rows: usize = revisions.iter().flatten().map(Vec::len).sum();
    accounts.report("100 rows loaded", rows / 100, engine.snapshot().disk_bytes());
    for group in 0..revisions.len() as u32 {
        let (mut batch, mut image) = (Batch::default(), [0; SLEEPER_BYTES]);
        for number in 0..GROUP_SLEEPERS {
            random.fill(&mut image);
            let key = format!("\x21{number:08}");
            batch.set(Space { group, generation: 0 }, key.as_bytes(), Some(&image));
        }
        engine.flush(&mut batch).unwrap();
        while engine.compact().unwrap() {}
    }
}

/// Each visit changes a few rows of a range. If the node leads its group, it reads first.
fn night(engine: &Engine, revisions: &mut Revisions, random: &mut Rng, flushes: usize) {
    let (mut accounts, mut stored_bytes) = (Accounts::default(), 0);
    let (groups, is_uniform, is_point) = (revisions.len(), has("uniform"), has("points"));
    let mut waiting = vec![Vec::new(); groups];
    for _ in 0..flushes {
        let visits = Vec::from_iter((0..GROUP_VISITS * groups).map(|_| {
            let is_hub = random.u8(..100) < HUB_PERCENT;
            let group = if is_hub { 0 } else { 1 + less_skewed(random, groups - 1) };
            let count = revisions[group].len();
            // The busy ranges are spread over the table.
            let rank = if is_uniform { random.usize(..count) } else { skewed(random, count) };
            let range = rank * 2_654_435_761 % count;
            let number = random.usize(1..=revisions[group][range].len() - CHANGED_ROWS);
            Row { group, range, number }
        }));
        let led = Vec::from_iter(visits.iter().copied().filter(|it| it.group % REPLICAS == 0));
        read(&mut accounts, engine, revisions, &led);
        for row in visits {
            let others = (row.number + 1..row.number + CHANGED_ROWS - 1).chain([0]);
            let numbers = others.filter(move |_| !is_point).chain([row.number]);
            waiting[row.group].extend(numbers.map(|number| Row { number, ..row }));
        }
        let due = waiting.iter_mut().filter(|rows| rows.len() >= FLUSHED_ROWS_MIN);
        let changed = BTreeSet::from_iter(due.flat_map(std::mem::take));
        changed.iter().for_each(|it| revisions[it.group][it.range][it.number] += 1);
        accounts.write(engine, revisions, changed.into_iter());
        stored_bytes += engine.snapshot().disk_bytes() / flushes as u64;
    }
    let visits = flushes * GROUP_VISITS * groups / REPLICAS;
    accounts.report(&format!("a visit, at {REPLICAS} replicas"), visits, stored_bytes);
}

fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse().ok());
    let [groups, flushes] = [45, 600].map(|usual| numbers.next().unwrap_or(usual));
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let options = Options { cache_bytes: GROUP_CACHE_BYTES * groups as u64, ..<_>::default() };
    let engine = Engine::open(folder.path(), options).unwrap();
    engine.set_thrifty(has("thrifty"));
    let mut revisions = Revisions::from_iter((0..groups).map(|group| {
        let ranges = if group == 0 { GROUP_RANGES * groups / 4 } else { GROUP_RANGES };
        Vec::from_iter((0..ranges).map(|_| vec![0; (50.0 * 10f64.powf(random.f64())) as usize]))
    }));
    load(&engine, &revisions, &mut random);
    (0..REPORTS).for_each(|_| night(&engine, &mut revisions, &mut random, flushes / REPORTS));
    println!("peak memory: {:.0} MB", own("status", "VmHWM:") / 1e3);
}
