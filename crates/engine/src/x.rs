//! Experiments.
#![allow(dead_code)]
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Instant;
use parking_lot::Mutex;
static STATS: Mutex<(BTreeMap<(&'static str, u8, u8), [f64; 4]>, Option<Instant>)> = Mutex::new((BTreeMap::new(), None));
pub static ON: LazyLock<u64> = LazyLock::new(|| var("X_STATS", 0));
pub fn var(name: &str, usual: u64) -> u64 { std::env::var(name).map_or(usual, |it| it.parse().unwrap()) }
pub fn cpu() -> f64 { if *ON == 0 { return 0.0 } let t = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime); t.tv_sec as f64 * 1e3 + t.tv_nsec as f64 / 1e6 }
pub fn note(what: &'static str, kind: u8, sub: u8, a: u64, b: u64, ms: f64) {
    if *ON == 0 { return }
    let mut s = STATS.lock();
    let e = s.0.entry((what, kind, sub)).or_default();
    e[0] += 1.0; e[1] += a as f64 / 1e6; e[2] += b as f64 / 1e6; e[3] += ms;
    let at = *s.1.get_or_insert_with(Instant::now);
    if at.elapsed().as_secs() >= *ON {
        s.1 = None;
        let mut t = String::new();
        for ((w, k, u), e) in std::mem::take(&mut s.0) { if e[0] > 200.0 || e[1] > 1.0 || e[3] > 10.0 || k == 255 { t += &format!("XS {w} k{k} s{u} n={} a={:.2} b={:.2} ms={:.0}\n", e[0], e[1], e[2], e[3]); } }
        eprintln!("{t}XS end");
    }
}
pub fn merged(m: &crate::policy::Merge, codec: Option<crate::codec::Codec>, fb: u64, t: f64, out: u64) {
    use crate::policy::Target::*;
    let what = match m.target(fb) { Brief => "brief", Lasting { .. } => "lasting", OwnFiles if m.first == 0 => "base", _ => "own" };
    let sub = codec.map_or(0, |c| 1 + c as u8) + 10 * m.shard.is_read() as u8 + 100 * m.is_rescue as u8;
    note(what, m.shard.from[0], sub, m.bytes(), out, cpu() - t);
}
pub fn flushed(batch: &crate::Batch) {
    if *ON == 0 { return }
    for s in batch.sections() { let k = s.prefix[0]; let n = s.len() as u64; note("flush", k, 0, s.entries().map(|(k, v)| (k.len() + v.map_or(0, |v| v.len())) as u64).sum(), n, 0.0); }
    note("flushes", 255, 0, 0, 0, 0.0);
}
pub struct Timer(pub &'static str, pub u8, pub u8, Option<Instant>);
pub fn timer(what: &'static str, kind: u8) -> Timer { Timer(what, kind, 0, (*ON > 0).then(Instant::now)) }
impl Drop for Timer { fn drop(&mut self) { if let Some(t) = self.3 { note(self.0, self.1, self.2, 0, 0, t.elapsed().as_secs_f64() * 1e3) } } }
pub fn census(shards: &crate::shards::Shards) {
    if *ON == 0 { return }
    note("commits", 255, 0, shards.runs().count() as u64, shards.files().iter().map(|f| f.disk_bytes()).sum(), 0.0);
    if fastrand_like() { for s in &shards.list[1..] { for (i, r) in s.runs.iter().enumerate() { note("has", s.from[0], (i > 0) as u8, r.extent.bytes, r.on_disk(r.extent.bytes), 0.0) } } note("censuses", 255, 0, 0, 0, 0.0); }
}
fn fastrand_like() -> bool { static L: Mutex<Option<Instant>> = Mutex::new(None); let mut l = L.lock(); let due = l.is_none_or(|t| t.elapsed().as_secs() >= *ON); if due { *l = Some(Instant::now()) } due }
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| $crate::x::var($n, $d as u64)); *V }}; }
