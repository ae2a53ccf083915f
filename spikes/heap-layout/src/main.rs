//! Times each heap layout, then pickle, on lists of small records: `cargo run --release`.
//! Every figure is a median, and includes freeing what the case allocated.

mod flat;
mod lazy;
mod model;
mod slab;
mod traced;

use model::{short, Heap, Value};
use std::{hint::black_box, process::Command, time::Instant};

fn median_us<T>(n: usize, mut work: impl FnMut() -> T) -> f64 {
    let mut time = |_| {
        let start = Instant::now();
        drop(black_box(work()));
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut times: Vec<f64> = (0..if n < 1000 { 2001 } else { 11 })
        .map(&mut time)
        .collect();
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

fn append(heap: &mut impl Heap, list: u32, i: usize) {
    let note = heap.new_str(&format!("left at loading bay {i:08}"));
    let record = heap.new_dict(&[
        (short(b"id"), Value::Int(i as i64)),
        (short(b"sku"), short(format!("SKU-{i:08}").as_bytes())),
        (
            short(b"depot"),
            short(format!("depot-{:03}", i % 200).as_bytes()),
        ),
        (short(b"price"), Value::Float(i as f64 * 0.25)),
        (short(b"qty"), Value::Int(i as i64 % 50)),
        (short(b"note"), Value::Ref(note)),
    ]);
    heap.push(list, Value::Ref(record));
}

#[inline]
fn record(heap: &mut impl Heap, list: u32, i: usize) -> u32 {
    let Value::Ref(id) = heap.item(list, i) else {
        panic!()
    };
    id
}

#[inline]
fn qty(heap: &mut impl Heap, record: u32, key: Value) -> i64 {
    let Value::Int(n) = heap.get(record, key) else {
        panic!()
    };
    n
}

fn bump(heap: &mut impl Heap, list: u32, which: impl Iterator<Item = usize>) {
    let key = black_box(short(b"qty"));
    for i in which {
        let record = record(heap, list, i);
        let n = qty(heap, record, key);
        heap.set(record, key, Value::Int(n + 1));
    }
}

fn total(heap: &mut impl Heap, list: u32, n: usize, notes: bool) -> i64 {
    let (key, note, mut sum) = (black_box(short(b"qty")), black_box(short(b"note")), 0);
    for i in 0..n {
        let record = record(heap, list, i);
        sum += qty(heap, record, key);
        if notes {
            let Value::Ref(id) = heap.get(record, note) else {
                panic!()
            };
            sum += i64::from(heap.text(id)[27]);
        }
    }
    sum
}

fn visit<H: Heap>(image: &[u8], work: impl Fn(&mut H, u32)) -> Vec<u8> {
    let (mut heap, list) = H::restore(image);
    work(&mut heap, list);
    heap.save(list)
}

fn measure<H: Heap>(name: &str, n: usize) {
    let mut heap = H::default();
    let list = heap.new_list();
    (0..n).for_each(|i| append(&mut heap, list, i));
    let first = median_us(n, || heap.save(list));
    let image = heap.save(list);
    let change = |heap: &mut H, list| {
        bump(heap, list, [1, n / 2, n - 2].into_iter());
        append(heap, list, n);
    };
    let idle = median_us(n, || visit::<H>(&image, |_, _| ()));
    let hop = median_us(n, || visit(&image, change));
    let scan = median_us(n, || {
        visit::<H>(&image, |h, l| _ = black_box(total(h, l, n, true)))
    });
    let rewrite = median_us(n, || visit::<H>(&image, |h, l| bump(h, l, 0..n)));

    let (mut hopped, root) = H::restore(&visit(&image, change));
    change(&mut heap, list);
    assert_eq!(
        total(&mut hopped, root, n + 1, true),
        total(&mut heap, list, n + 1, true)
    );

    let read = median_us(n, || total(&mut hopped, root, n, false)) * 1e3 / n as f64;
    let update = median_us(n, || bump(&mut hopped, root, 0..n)) * 1e3 / n as f64;
    let size = image.len();
    println!("| {name} | {size} | {first:.1} | {idle:.1} | {hop:.1} | {scan:.1} | {rewrite:.1} | {read:.1} | {update:.1} |");
}

fn main() {
    for n in [125, 115_000] {
        println!("{n} records: bytes; first save, idle hop, steady hop, read all, update all (us); read, update (ns)");
        measure::<traced::Traced>("A traced", n);
        measure::<flat::Flat>("B flat", n);
        measure::<lazy::Lazy<false>>("C lazy", n);
        measure::<lazy::Lazy<true>>("C + shapes", n);
        let script = include_str!("../with_pickle.py");
        assert!(Command::new("python3")
            .args(["-c", script, &n.to_string()])
            .status()
            .unwrap()
            .success());
    }
}
