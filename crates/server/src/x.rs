//! Experiments: `X_PLAN="a=1,b=2;a=3"` is gone through by the wall clock, and each setting's figures are printed.
#![allow(unsafe_code, clippy::all, dead_code)]
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant, SystemTime};
use parking_lot::Mutex;

macro_rules! knobs { ($($n:ident $s:literal $d:expr),*) => {
    $(pub static $n: AtomicI64 = AtomicI64::new($d);)*
    static KNOBS: &[(&str, &AtomicI64, i64)] = &[$(($s, &$n, $d)),*];
} }
knobs!(BUSY "busy" 0, ALWAYS "always" 0, ROUND "round" 500, SYNC "sync" 0, SEND "send" 0, CLEAR "clear" 0, DELACK "delack" 0, HAND "hand" 1, ITEMS "items" 16, ALIGN "align" 0, PREP "prep" 1, A "a" 0, B "b" 0, C "c" 0);
pub fn get(k: &AtomicI64) -> i64 { k.load(Relaxed) }
pub static GENERATION: AtomicU64 = AtomicU64::new(1);
pub static HOPS: AtomicU64 = AtomicU64::new(0);
pub static ROUNDS: AtomicU64 = AtomicU64::new(0);
pub static BATCHES: AtomicU64 = AtomicU64::new(0);
pub static JOBS: AtomicU64 = AtomicU64::new(0);
pub static BLOCKS: AtomicU64 = AtomicU64::new(0);
pub static BLOCK_US: AtomicU64 = AtomicU64::new(0);
pub static WAKES: AtomicU64 = AtomicU64::new(0);
pub static COMMIT_US: AtomicU64 = AtomicU64::new(0);
pub static AGENTS: AtomicU64 = AtomicU64::new(0);
pub static TIMES: Mutex<[Vec<u32>; 2]> = Mutex::new([Vec::new(), Vec::new()]);
pub static PROBE: OnceLock<Box<dyn Fn() -> [usize; 5] + Send + Sync>> = OnceLock::new();
pub static SEATS: [AtomicUsize; 64] = [const { AtomicUsize::new(0) }; 64];
pub static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let set = rustix::thread::sched_getaffinity(None).unwrap();
    (0..1024).filter(|it| set.is_set(*it)).take(64).collect()
});
fn threads() -> BTreeMap<i32, (String, [u64; 4])> {
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(|it| {
        let read = |f: &str| std::fs::read_to_string(it.path().join(f)).ok();
        let s: Vec<u64> = read("schedstat")?.split_whitespace().flat_map(str::parse).collect();
        let forced = read("status")?.lines().find_map(|l| l.strip_prefix("nonvoluntary_ctxt_switches:")?.trim().parse().ok())?;
        Some((it.file_name().to_str()?.parse().ok()?, (read("comm")?.trim().replace(' ', "_"), [s[0], s[1], s[2], forced])))
    }).collect()
}
fn machine() -> [u64; 4] {
    let mut out = [0; 4];
    for line in std::fs::read_to_string("/proc/stat").unwrap().lines() {
        let w: Vec<&str> = line.split_whitespace().collect();
        let n = |i: usize| w[i].parse::<u64>().unwrap();
        if w[0] == "ctxt" { out[3] = n(1) }
        if w[0].strip_prefix("cpu").and_then(|it| it.parse().ok()).is_some_and(|it| CORES.contains(&it)) {
            out[0] += n(4) + n(5); out[1] += n(8); out[2] += n(6) + n(7);
        }
    }
    out
}
fn set(setting: &str) {
    for (name, knob, default) in KNOBS {
        let value = setting.split([',', '+']).filter_map(|it| it.split_once('=')).filter(|it| it.0 == *name).last();
        knob.store(value.map_or(*default, |it| it.1.parse().unwrap()), Relaxed);
    }
    GENERATION.fetch_add(1, Relaxed);
}
pub fn start() {
    LazyLock::force(&CORES);
    let plan = std::env::var("X_PLAN").unwrap_or("base".into());
    let period: u64 = std::env::var("X_PERIOD").map_or(3000, |it| it.parse().unwrap());
    let path = std::env::var("X_OUT").ok();
    let plan: Vec<String> = plan.split([';', '/']).map(String::from).collect();
    set(&plan[0]);
    std::thread::Builder::new().name("x".into()).spawn(move || loop {
        let ms = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let (turn, n) = (ms() / period, plan.len() as u64);
        let mut order: Vec<usize> = (0..plan.len()).collect();
        fastrand::Rng::with_seed(turn / n).shuffle(&mut order);
        let setting = &plan[order[(turn % n) as usize]];
        set(setting);
        std::thread::sleep(Duration::from_millis((turn * period + period / 5).saturating_sub(ms())));
        let counts = || [&HOPS, &ROUNDS, &BATCHES, &JOBS, &BLOCKS, &BLOCK_US, &WAKES].map(|it| it.load(Relaxed));
        let (t0, m0, c0, began, cpu0) = (threads(), machine(), counts(), Instant::now(), crate::usage::process_cpu_time());
        *TIMES.lock() = Default::default();
        STAGES.lock().clear();
        let (mut sums, mut samples) = ([0f64; 7], 0f64);
        while ms() / period == turn {
            std::thread::sleep(Duration::from_millis(10));
            let p = PROBE.get().map_or([0; 5], |it| it());
            (0..5).for_each(|i| sums[i] += p[i] as f64);
            sums[5] += COMMIT_US.load(Relaxed) as f64 / 1e3; sums[6] += AGENTS.load(Relaxed) as f64;
            samples += 1.;
        }
        let (s, m1, c1, cpu) = (began.elapsed().as_secs_f64(), machine(), counts(), crate::usage::process_cpu_time() - cpu0);
        if samples < 5. { continue }
        let mut line = format!("XSTAT {turn} {setting} cpu={:.3}", cpu.as_secs_f64() / s);
        let mut put = |k: &str, v: f64| line += &format!(" {k}={v:.3}");
        for (i, k) in ["hops", "rounds", "packets", "syncs", "blocks", "blockus", "wakes"].iter().enumerate() { put(k, (c1[i] - c0[i]) as f64 / s) }
        for (i, k) in ["idle", "steal", "irq"].iter().enumerate() { put(k, m1[i].saturating_sub(m0[i]) as f64 / s / 100.) }
        put("ctxt", (m1[3] - m0[3]) as f64 / s);
        for (i, k) in ["running", "blocked", "queued", "urgent", "empty", "commit", "agents"].iter().enumerate() { put(k, sums[i] / samples) }
        for (k, mut t) in ["r", "w"].into_iter().zip(std::mem::take(&mut *TIMES.lock())) {
            t.sort();
            if !t.is_empty() { put(&format!("{k}50"), t[t.len() / 2] as f64 / 1e3); put(&format!("{k}99"), t[t.len() * 99 / 100] as f64 / 1e3) }
        }
        let stages = std::mem::take(&mut *STAGES.lock());
        for (k, mut t) in stages {
            t.sort();
            put(&format!("{k}.n"), t.len() as f64 / s);
            put(&format!("{k}.sum"), t.iter().map(|it| *it as f64).sum::<f64>() / 1e3 / s);
            put(&format!("{k}.p99"), t[t.len() * 99 / 100] as f64 / 1e3);
        }
        let mut classes: BTreeMap<String, [u64; 4]> = BTreeMap::new();
        for (tid, (name, now)) in threads() {
            let (before, class) = (t0.get(&tid).map_or([0; 4], |it| it.1), classes.entry(name).or_default());
            (0..4).for_each(|i| class[i] += now[i].saturating_sub(before[i]));
        }
        for (name, c) in classes.into_iter().filter(|it| it.1[0] > 3_000_000) {
            put(&format!("{name}.run"), c[0] as f64 / 1e9 / s); put(&format!("{name}.wait"), c[1] as f64 / 1e9 / s);
            put(&format!("{name}.sw"), c[2] as f64 / s); put(&format!("{name}.forced"), c[3] as f64 / s);
        }
        line.push('\n');
        use std::io::Write;
        let _ = match &path {
            Some(path) => std::fs::OpenOptions::new().create(true).append(true).open(path).and_then(|mut it| it.write_all(line.as_bytes())),
            None => std::io::stderr().write_all(line.as_bytes()),
        };
    }).unwrap();
}

pub static STAGES: Mutex<BTreeMap<&'static str, Vec<i32>>> = Mutex::new(BTreeMap::new());
pub fn stage(name: &'static str, us: i64) { STAGES.lock().entry(name).or_default().push(us as i32) }
pub fn since(name: &'static str, at: Instant) { stage(name, at.elapsed().as_micros() as i64) }
