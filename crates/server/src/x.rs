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
knobs!(SLOTS "slots" 0, SUBS "subs" -1, BIND "bind" 0, NICE "nice" 3, POL "pol" 0, SLICE "slice" 0, SPIN "spin" 0,
  READS "reads" 0, PREP "prep" 1, FRONT "front" 0, BGNICE "bgnice" 3, BGPOL "bgpol" 0, BGSEAT "bgseat" 0, ROUND "round" 0,
  COST "cost" 0, ADMIT "admit" 0, RT "rt" 0, FNICE "fnice" 0, FSLICE "fslice" 500, RES "res" 1, A "a" 0, B "b" 0, C "c" 0);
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
/// The least taken, and among those the last.
pub fn free_seat() -> usize {
    let (n, own) = (CORES.len(), if get(&A) & 2 > 0 && std::thread::current().name() == Some("node") { here() } else { usize::MAX });
    (0..n).map(|it| if get(&A) & 1 > 0 { it } else { n - 1 - it }).min_by_key(|it| (SEATS[*it].load(Relaxed), *it == own)).unwrap()
}
pub fn here() -> usize { let c = rustix::thread::sched_getcpu(); CORES.iter().position(|it| *it == c).unwrap_or(0) }
pub fn free_cores() -> Vec<usize> {
    let least = SEATS[free_seat()].load(Relaxed);
    let v: Vec<usize> = (0..CORES.len()).filter(|it| SEATS[*it].load(Relaxed) <= least).map(|it| CORES[it]).collect();
    if v.is_empty() { CORES.clone() } else { v }
}
pub fn tid() -> i32 { unsafe { libc::gettid() } }
pub fn bind(tid: i32, cores: &[usize]) {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|it| set.set(*it));
    let _ = rustix::thread::sched_setaffinity(rustix::thread::Pid::from_raw(tid), &set);
}
fn sched(tid: i32, policy: i64, nice: i64, slice: i64) {
    let mut a = libc::sched_attr { size: size_of::<libc::sched_attr>() as u32, sched_policy: policy as u32, sched_flags: 0, sched_nice: nice as i32,
        sched_priority: 0, sched_runtime: slice as u64 * 1000, sched_deadline: 0, sched_period: 0 };
    unsafe { libc::syscall(libc::SYS_sched_setattr, tid, &raw mut a, 0) };
}
static NETWORK: Mutex<Vec<i32>> = Mutex::new(Vec::new());
pub fn apply(name: &str, tid: i32) {
    match name {
        "worker" => sched(tid, get(&POL), get(&NICE), get(&SLICE)),
        "step" => sched(tid, get(&POL), (get(&NICE) + 5).min(19), get(&SLICE)),
        "compact" | "flush" | "store" | "checkpoint" => {
            sched(tid, get(&BGPOL), get(&BGNICE), 0);
            if get(&C) > 0 { bind(tid, &CORES[..get(&C) as usize]) } else if get(&BGSEAT) == 0 { bind(tid, &CORES) }
        }
        "node" | "network" | "log" | "read" | "prepare" => {
            sched(tid, 0, get(&FNICE), get(&FSLICE));
            if get(&FRONT) < 0 && CORES.len() >= 8 {
                let mut known = NETWORK.lock();
                if name == "network" && !known.contains(&tid) { known.push(tid) }
                let second = known.iter().position(|it| *it == tid).unwrap_or(0) % 2;
                return bind(tid, match name { "node" => &CORES[0..1], "network" => &CORES[1 + second..2 + second], _ if get(&FRONT) == -2 => &CORES[3..4], _ => &CORES });
            }
            bind(tid, if get(&FRONT) > 0 { &CORES[..(get(&FRONT) as usize).min(CORES.len())] } else { &CORES });
        }
        _ => {}
    }
}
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
        let value = setting.split(',').filter_map(|it| it.split_once('=')).filter(|it| it.0 == *name).last();
        knob.store(value.map_or(*default, |it| it.1.parse().unwrap()), Relaxed);
    }
    GENERATION.fetch_add(1, Relaxed);
    threads().iter().for_each(|(tid, (name, _))| apply(name, *tid));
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
        for (i, k) in ["hops", "rounds", "batches", "jobs", "blocks", "blockus", "wakes"].iter().enumerate() { put(k, (c1[i] - c0[i]) as f64 / s) }
        for (i, k) in ["idle", "steal", "irq"].iter().enumerate() { put(k, m1[i].saturating_sub(m0[i]) as f64 / s / 100.) }
        put("ctxt", (m1[3] - m0[3]) as f64 / s);
        for (i, k) in ["running", "blocked", "queued", "urgent", "empty", "commit", "agents"].iter().enumerate() { put(k, sums[i] / samples) }
        for (k, mut t) in ["r", "w"].into_iter().zip(std::mem::take(&mut *TIMES.lock())) {
            t.sort();
            if !t.is_empty() { put(&format!("{k}50"), t[t.len() / 2] as f64 / 1e3); put(&format!("{k}99"), t[t.len() * 99 / 100] as f64 / 1e3) }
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
