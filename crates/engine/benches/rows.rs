//! Loads, reads and changes rows as a node of a night with large tables would, and checks what it reads.
//!
//! `cargo bench -p waypoint-engine -- ROWS`. It writes under `TMPDIR`.

use std::ops::ControlFlow;
use std::time::Instant;

use fastrand::Rng;
use waypoint_engine::{Batch, Engine, Options, Space};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const GROUPS: u64 = 100;
const FLUSH_ROWS: u64 = 500_000;
const GETS: u64 = 500_000;
const VISITS: u64 = 50_000;
const SCAN_ROWS: u64 = 250;
const CHANGING_FLUSHES: u64 = 20;

fn space(group: u64) -> Space {
    Space { group: group as u32, generation: 0 }
}

fn key(row: u64) -> Vec<u8> {
    format!("\x01\x09inventorysku-{row:09}").into_bytes()
}

/// About 100 bytes, of which 64 are random.
fn value(group: u64, row: u64) -> Vec<u8> {
    let mut random = Rng::with_seed(group << 40 | row);
    let lot = String::from_iter((0..64).map(|_| random.alphanumeric()));
    let (quantity, price) = (random.u16(..1000), random.u16(..));
    format!(r#"{{"qty":{quantity},"rev":0,"price":{price},"lot":"{lot}"}}"#).into_bytes()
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

fn read(what: &str, engine: &Engine, mut pick: impl FnMut() -> (u64, u64)) {
    let snapshot = engine.snapshot();
    let picks = (0..GETS).map(|_| pick());
    let picks = Vec::from_iter(picks.map(|(at, row)| (space(at), key(row), value(at, row))));
    let began = Instant::now();
    for (space, key, value) in &picks {
        assert_eq!(snapshot.get(*space, key).unwrap().as_ref(), Some(value));
    }
    let (get_micros, began) = (began.elapsed().as_secs_f64() * 1e6 / GETS as f64, Instant::now());
    for (space, key, first) in &picks[..VISITS as usize] {
        let mut count = 0;
        let mut visit = |_: &[u8], value: &[u8]| {
            assert!(count > 0 || value == first);
            count += 1;
            if count < SCAN_ROWS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        snapshot.scan(*space, b"", key, &mut visit).unwrap();
        assert_eq!(count, SCAN_ROWS);
    }
    let row_micros = began.elapsed().as_secs_f64() * 1e6 / (VISITS * SCAN_ROWS) as f64;
    println!("{what}: {get_micros:.2} µs a get, {row_micros:.3} µs a scanned row");
}

fn main() {
    let rows = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(20_000_000) / GROUPS;
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::new());
    let engine = Engine::open(folder.path(), Options::default()).unwrap();
    let step = FLUSH_ROWS / GROUPS;
    let load = |first: u64| {
        let of = move |group| (first..rows.min(first + step)).map(move |row| (group, row));
        (0..GROUPS).flat_map(of).collect()
    };
    write("load", &engine, (0..rows).step_by(step as usize).map(load));

    // The busy ranges are spread over the table.
    let ranges = rows / SCAN_ROWS;
    let visit = |it: &mut Rng| (skewed(it, GROUPS), skewed(it, ranges) * 7919 % ranges * SCAN_ROWS);
    let change = |_| {
        let visits = (0..VISITS).map(|_| (visit(&mut random), random.u64(..SCAN_ROWS - 10)));
        visits.flat_map(|((at, row), skip)| (0..10).map(move |it| (at, row + skip + it))).collect()
    };
    write("change", &engine, (0..CHANGING_FLUSHES).map(change));

    drop(engine);
    let began = Instant::now();
    let engine = Engine::open(folder.path(), Options::default()).unwrap();
    println!("open: {:.1} ms", began.elapsed().as_secs_f64() * 1e3);
    read("skewed", &engine, || visit(&mut random));
    read("uniform", &engine, || (random.u64(..GROUPS), random.u64(..rows - SCAN_ROWS)));
    println!("peak memory: {:.0} MB", own("status", "VmHWM:") / 1e3);
}
