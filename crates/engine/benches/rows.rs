//! Loads, reads and changes rows as a node of a night with large tables would, and checks what it reads.
//!
//! `cargo bench -p waypoint-engine -- ROWS [thrifty]`. It writes under `TMPDIR`.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Instant;

use fastrand::Rng;
use waypoint_engine::{Batch, Engine, Options, Snapshot, Space};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Groups and files have their full size, and fewer rows make fewer groups.
const GROUP_ROWS: u64 = 133_400;
const FLUSH_ROWS: u64 = 500_000;
const ROWS_PER_SLEEPER: u64 = 50;
const SLEEPER_BYTES: usize = 4400;
const GETS: u64 = 100_000;
const VISITS: u64 = 20_000;
const SCAN_ROWS: u64 = 200;
/// Half an hour's flushes. In the second between them, there is a visit for so many stored rows.
const NIGHT_FLUSHES: u64 = 1800;
const ROWS_PER_VISIT: u64 = 2500;
const REPORTS: u64 = 2;
const REPLICAS: u64 = 3;
const CHANGED_ROWS: u64 = 10;
/// With fewer rows, the cache is smaller in proportion, so there are as many misses.
const FULL_ROWS: u64 = 100_000_000;
const FULL_CACHE_BYTES: u64 = 512 << 20;

fn space(group: u64) -> Space {
    Space { group: group as u32, generation: 0 }
}

/// What the keys of one scan begin with.
fn prefix(row: u64) -> String {
    format!("\x01\x05stockaisle-{:07}-", row / SCAN_ROWS)
}

fn key(row: u64) -> Vec<u8> {
    format!("{}{:03}", prefix(row), row % SCAN_ROWS).into_bytes()
}

/// About 110 bytes, of which half are random.
fn value(group: u64, row: u64) -> Vec<u8> {
    let mut random = Rng::with_seed(group << 40 | row);
    let lot = String::from_iter((0..48).map(|_| random.alphanumeric()));
    let (quantity, price) = (random.u16(..1000), random.u16(..));
    format!(r#"{{"qty":{quantity},"rev":0,"price":{price},"date":"2026-01-01","lot":"{lot}"}}"#)
        .into_bytes()
}

/// About Zipf 1.0.
fn skewed(random: &mut Rng, count: u64) -> u64 {
    (count as f64).powf(random.f64()) as u64 - 1
}

/// The number after this label in one of the kernel's files on this process.
fn own(file: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != label).nth(1).unwrap().parse().unwrap()
}

fn write(what: &str, engine: &Engine, flushes: impl Iterator<Item = Vec<(u64, u64)>>) {
    let (mut flush_seconds, mut all_seconds, mut rows, mut bytes) = (0.0, 0.0, 0.0, 0);
    let written = own("io", "wchar:");
    for flush in flushes {
        let made = Vec::from_iter(flush.iter().map(|&(at, row)| (at, key(row), value(at, row))));
        let (began, mut batch) = (Instant::now(), Batch::default());
        for (group, key, value) in &made {
            batch.set(space(*group), key, Some(value));
            bytes += key.len() + value.len();
        }
        engine.flush(&mut batch).unwrap();
        flush_seconds += began.elapsed().as_secs_f64();
        while engine.compact().unwrap() {}
        all_seconds += began.elapsed().as_secs_f64();
        rows += flush.len() as f64;
    }
    println!(
        "{what}: {:.0} rows/s flushed, {:.0} with compaction, {:.2} bytes written a byte, {} MB stored",
        rows / flush_seconds,
        rows / all_seconds,
        (own("io", "wchar:") - written) / bytes as f64,
        engine.snapshot().disk_bytes() / 1_000_000,
    );
}

fn scan(snapshot: &Snapshot, space: Space, row: u64, first: &[u8]) {
    let (mut count, mut copied) = (0, Vec::with_capacity(2 * SCAN_ROWS as usize * first.len()));
    let mut visit = |key: &[u8], value: &[u8]| {
        copied.extend_from_slice(value);
        copied.extend_from_slice(key);
        count += 1;
        ControlFlow::Continue(())
    };
    snapshot.scan(space, prefix(row).as_bytes(), b"", &mut visit).unwrap();
    assert!(count == SCAN_ROWS && copied.starts_with(first));
}

/// Adds what the work takes: microseconds of CPU, requests to read, bytes read and bytes written.
fn charge(account: &mut [f64; 4], work: impl FnOnce()) {
    let used = || {
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let micros = cpu.tv_sec as f64 * 1e6 + cpu.tv_nsec as f64 / 1e3;
        [micros, own("io", "syscr:"), own("io", "rchar:"), own("io", "wchar:")]
    };
    let before = used();
    work();
    account.iter_mut().zip(used()).zip(before).for_each(|((sum, now), then)| *sum += now - then);
}

/// Each visit changes a few rows of a range. If the node leads its group, it scans the range first.
fn night(
    engine: &Engine,
    is_thrifty: bool,
    visits_per_flush: u64,
    mut pick: impl FnMut() -> (u64, u64),
) {
    let [mut scanning, mut flushing, mut compacting] = [[0.0; 4]; 3];
    for _ in 0..NIGHT_FLUSHES / REPORTS {
        let visits = Vec::from_iter((0..visits_per_flush).map(|_| pick()));
        let led = visits.iter().filter(|(at, _)| at % REPLICAS == 0);
        let led = Vec::from_iter(led.map(|&(at, row)| (space(at), row, value(at, row))));
        charge(&mut scanning, || {
            let snapshot = engine.snapshot();
            led.iter().for_each(|(space, row, first)| scan(&snapshot, *space, *row, first));
        });
        let changed = BTreeSet::from_iter(visits.into_iter().flat_map(|(at, row)| {
            let first = row + fastrand::u64(..SCAN_ROWS - CHANGED_ROWS);
            (first..first + CHANGED_ROWS).map(move |row| (at, row))
        }));
        let made = Vec::from_iter(changed.iter().map(|&(at, row)| (at, key(row), value(at, row))));
        charge(&mut flushing, || {
            let mut batch = Batch::default();
            made.iter().for_each(|(at, key, value)| batch.set(space(*at), key, Some(value)));
            engine.flush(&mut batch).unwrap();
        });
        charge(&mut compacting, || {
            while engine.compact().unwrap() || is_thrifty && engine.trim().unwrap() {}
        });
    }
    let visits = (NIGHT_FLUSHES / REPORTS * visits_per_flush / REPLICAS) as f64;
    let parts = [("scan", scanning), ("flush", flushing), ("compact", compacting)];
    print!("a visit, over {REPLICAS} replicas:");
    for (name, account) in parts {
        let [micros, reads, read, written] = account.map(|it| it / visits);
        print!(" {name} {micros:.1} µs, {reads:.1} reads, {read:.0} B in, {written:.0} B out;");
    }
    println!(" {} MB stored", engine.snapshot().disk_bytes() / 1_000_000);
}

fn read(what: &str, engine: &Engine, mut pick: impl FnMut() -> (u64, u64)) {
    let snapshot = engine.snapshot();
    let picks = (0..GETS).map(|_| pick());
    let picks = Vec::from_iter(picks.map(|(at, row)| (space(at), row, key(row), value(at, row))));
    let began = Instant::now();
    for (space, _, key, value) in &picks {
        assert_eq!(snapshot.get(*space, key).unwrap().as_ref(), Some(value));
    }
    let (get_micros, began) = (began.elapsed().as_secs_f64() * 1e6 / GETS as f64, Instant::now());
    for (space, row, _, first) in &picks[..VISITS as usize] {
        scan(&snapshot, *space, *row, first);
    }
    let row_micros = began.elapsed().as_secs_f64() * 1e6 / (VISITS * SCAN_ROWS) as f64;
    println!("{what}: {get_micros:.2} µs a get, {row_micros:.3} µs a scanned row");
}

fn main() {
    let (rows, all) =
        (GROUP_ROWS, std::env::args().find_map(|it| it.parse().ok()).unwrap_or(4_000_000));
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::new());
    let (groups, cache_bytes) = (u64::div_ceil(all, rows), FULL_CACHE_BYTES * all / FULL_ROWS);
    let options = Options { cache_bytes, ..<_>::default() };
    let engine = Engine::open(folder.path(), options).unwrap();
    let is_thrifty = std::env::args().any(|it| it == "thrifty");
    engine.set_thrifty(is_thrifty);
    let step = FLUSH_ROWS / groups;
    let load = |first: u64| {
        let of = move |group| (first..rows.min(first + step)).map(move |row| (group, row));
        (0..groups).flat_map(of).collect()
    };
    write("load", &engine, (0..rows).step_by(step as usize).map(load));

    for group in 0..groups {
        let (mut batch, mut image) = (Batch::default(), [0; SLEEPER_BYTES]);
        for number in 0..rows / ROWS_PER_SLEEPER {
            random.fill(&mut image);
            batch.set(space(group), format!("\x21{number:08}").as_bytes(), Some(&image));
        }
        engine.flush(&mut batch).unwrap();
        while engine.compact().unwrap() {}
    }

    // The busy ranges are spread over the table.
    let ranges = rows / SCAN_ROWS;
    let visit = |it: &mut Rng| (it.u64(..groups), skewed(it, ranges) * 7919 % ranges * SCAN_ROWS);
    for _ in 0..REPORTS {
        night(&engine, is_thrifty, rows * groups / ROWS_PER_VISIT, || visit(&mut random));
    }

    drop(engine);
    let began = Instant::now();
    let engine = Engine::open(folder.path(), options).unwrap();
    println!("open: {:.1} ms", began.elapsed().as_secs_f64() * 1e3);
    read("skewed", &engine, || visit(&mut random));
    read("uniform", &engine, || (random.u64(..groups), random.u64(..ranges) * SCAN_ROWS));
    println!("peak memory: {:.0} MB", own("status", "VmHWM:") / 1e3);
}
