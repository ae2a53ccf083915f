//! Temporary timers.
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, Once};
use std::time::Duration;
static ON: AtomicBool = AtomicBool::new(false);
pub type Samples = Mutex<Vec<u32>>;
static ALL: Mutex<BTreeMap<&str, &Samples>> = Mutex::new(BTreeMap::new());
pub fn switch(on: bool) {
    let Ok(dir) = std::env::var("PROBE") else { return };
    if on { _ = std::fs::write(format!("{dir}/on"), "") } else { _ = std::fs::remove_file(format!("{dir}/on")) }
}
pub fn note(name: &'static str, samples: &'static Samples, time: Duration) {
    static START: Once = Once::new();
    START.call_once(|| {
        let Ok(dir) = std::env::var("PROBE") else { return };
        std::thread::spawn(move || loop {
            std::thread::sleep(Duration::from_millis(30));
            let on = std::fs::exists(format!("{dir}/on")).unwrap();
            if ON.swap(on, Relaxed) && !on {
                let all = ALL.lock().unwrap().clone();
                let all: BTreeMap<_, _> = all.iter().map(|(k, v)| (*k, v.lock().unwrap().clone())).collect();
                _ = std::fs::write(format!("{dir}/{}.json", std::process::id()), format!("{all:?}"));
            }
        });
    });
    if ON.load(Relaxed) {
        let mut list = samples.lock().unwrap();
        list.push(time.as_micros() as u32);
        if list.len() == 1 { ALL.lock().unwrap().insert(name, samples); }
    }
}
#[macro_export]
macro_rules! probe { ($name:expr, $time:expr) => {{ static S: $crate::probe::Samples = std::sync::Mutex::new(Vec::new()); $crate::probe::note($name, &S, $time) }}; }
#[macro_export]
macro_rules! knob { ($name:expr, $default:expr) => {{ static K: std::sync::OnceLock<Option<usize>> = std::sync::OnceLock::new(); K.get_or_init(|| std::env::var($name).ok().map(|it| it.parse().unwrap())).unwrap_or($default) }}; }
