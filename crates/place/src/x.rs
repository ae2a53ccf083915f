//! Experiments only.
#![allow(missing_docs, unsafe_code)]
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
pub static PHASE: AtomicUsize = AtomicUsize::new(0);
static PLAN: LazyLock<Vec<String>> = LazyLock::new(|| std::env::var("X_PLAN").unwrap_or_default().split('/').map(String::from).collect());
unsafe extern "C" { fn clock_gettime(id: i32, out: *mut [i64; 2]) -> i32; }
fn clock(id: i32) -> u64 { let mut t = [0; 2]; unsafe { clock_gettime(id, &mut t) }; (t[0] * 1_000_000_000 + t[1]) as u64 }
pub fn cpu_ns() -> u64 { if *ON { clock(3) } else { 0 } }
static ON: LazyLock<bool> = LazyLock::new(|| {
    let period = var("X_STATS", 0) * 1000;
    if period > 0 {
        std::thread::spawn(move || loop {
            let ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            let number = (ms() + 50) / period;
            let phase = (number + number / PLAN.len() as u64) as usize % PLAN.len();
            PHASE.store(phase, Relaxed);
            std::thread::sleep(std::time::Duration::from_millis(period / 4));
            STATS.lock().unwrap().clear();
            let cpu = clock(2);
            std::thread::sleep(std::time::Duration::from_millis(((number + 1) * period).saturating_sub(ms())));
            let all = std::mem::take(&mut *STATS.lock().unwrap());
            for hub in [true, false] {
                let mut line = String::new();
                for ((_, name), (n, sum, max)) in all.iter().filter(|it| it.0.0 == hub) {
                    line += &if *max <= 1 && sum == n { format!(" {name}={n}") } else { format!(" {name}={n}:{:.1}:{max}", *sum as f64 / *n as f64) };
                }
                if !hub { line += &format!(" process_us={}", (clock(2) - cpu) / 1000); }
                if !line.is_empty() { eprintln!("XSTAT {number} {} [{}]{line}", if hub { "hub" } else { "rest" }, PLAN[phase]); }
            }
        });
    }
    period > 0
});
static STATS: Mutex<BTreeMap<(bool, &'static str), (u64, u64, u64)>> = Mutex::new(BTreeMap::new());
pub fn var(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}
pub fn vars(name: &str, default: u64) -> Vec<u64> {
    let of = |it: &String| it.split(['+', ',']).find_map(|it| it.strip_prefix(&name[2..])?.strip_prefix('=')?.parse().ok());
    PLAN.iter().map(|it| of(it).unwrap_or(var(name, default))).collect()
}
pub fn add(place: u32, name: &'static str, value: u64) {
    if *ON {
        let mut all = STATS.lock().unwrap();
        let it = all.entry((place == 0, name)).or_default();
        *it = (it.0 + 1, it.1 + value, it.2.max(value));
    }
}
pub fn log(text: impl FnOnce() -> String) {
    if *ON { eprintln!("XSTAT {} {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % 10000, text()); }
}
#[macro_export]
macro_rules! xv { ($name:literal, $default:expr) => {{ static V: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| $crate::x::vars($name, $default as u64)); V[$crate::x::PHASE.load(std::sync::atomic::Ordering::Relaxed)] }} }
