//! Watches cases for panics, hangs and allocations, and gathers what goes wrong, so that one run of
//! a fuzzer reports every distinct problem.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Once, Weak};
use std::time::{Duration, Instant};

use fastrand::Rng;
use waypoint_conformance::setting;
use waypoint_machine::Budget;

/// How long a case may run or be blocked. The time for which it waits for a core does not count.
const HANG: Duration = Duration::from_secs(30);
/// The host may use this many times the budget: garbage waits for a collection, a vector doubles
/// while its old self is alive, and the collector and the codec keep tables.
const MEMORY_FACTOR: u64 = 5;
/// For the linked library and the like.
const MEMORY_OVERHEAD_BYTES: u64 = 16 << 20;

thread_local! {
    /// Set by the panic hook, so that a panic counts even if the code under test catches it.
    static PANIC: RefCell<Option<Problem>> = const { RefCell::new(None) };
}

struct Problem {
    /// Problems with equal keys are reported once.
    key: String,
    detail: String,
}

/// The case that is running, and when it began.
type Running = Mutex<Option<(String, Instant)>>;

pub struct Guard {
    memory_bytes_max: u64,
    running: Arc<Running>,
    problems: BTreeMap<String, String>,
    is_tracing: bool,
}

impl Guard {
    pub fn new(budget: Budget) -> Guard {
        record_panics();
        let running = Arc::default();
        let watched = Arc::downgrade(&running);
        std::thread::spawn(move || watch(&watched));
        Guard {
            memory_bytes_max: budget.memory_bytes * MEMORY_FACTOR + MEMORY_OVERHEAD_BYTES,
            running,
            problems: BTreeMap::new(),
            // This names the case that kills the process, so set it when one does. No reason for
            // its being off is recorded, but it prints a line for every case. No journal entry
            // covers it, and its gain was not measured.
            is_tracing: setting("WAYPOINT_FUZZ_TRACE", 0) != 0,
        }
    }

    /// Runs one case on the test's own thread, whose stack is small. `body` may add a complaint.
    pub fn case(&mut self, label: &str, body: impl FnOnce() -> Result<(), String>) {
        if self.is_tracing {
            say(label);
        }
        *self.running.lock().unwrap() = Some((label.to_owned(), Instant::now()));
        let mut outcome = None;
        let usage = allocation_counter::measure(|| {
            outcome = panic::catch_unwind(AssertUnwindSafe(body)).ok();
        });
        *self.running.lock().unwrap() = None;

        let detail = match outcome {
            None => Some("panicked on another thread".to_owned()),
            Some(_) if usage.bytes_max > self.memory_bytes_max => {
                Some(format!("allocated {} bytes", usage.bytes_max))
            }
            Some(verdict) => verdict.err(),
        };
        let complaint = detail.map(|detail| Problem { key: label.to_owned(), detail });
        if let Some(Problem { key, detail }) = PANIC.take().or(complaint) {
            self.problems.entry(key).or_insert_with(|| format!("{label}\n    {detail}"));
        }
    }

    pub fn finish(self) {
        let problems: Vec<String> = self.problems.into_values().collect();
        assert!(problems.is_empty(), "{} problems:\n{}", problems.len(), problems.join("\n"));
    }
}

/// A generator for each case, so that a larger scale extends a smaller one.
pub fn seeded_cases(count: u64) -> impl Iterator<Item = (u64, Rng)> {
    let seed = setting("WAYPOINT_FUZZ_SEED", 0);
    // A larger scale tries more cases. It is off to keep the tests short. Raise it after a change
    // to a decoder or the compiler. No journal entry covers it, and its gain was not measured.
    let count = count * setting("WAYPOINT_FUZZ_SCALE", 1);
    (0..count).map(move |case| (case, Rng::with_seed(seed << 32 | case)))
}

pub fn pick<'a, T>(rng: &mut Rng, items: &'a [T]) -> &'a T {
    &items[rng.usize(..items.len())]
}

fn record_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let key = info.location().map(ToString::to_string).unwrap_or_default();
            PANIC.set(Some(Problem { key, detail: info.to_string() }));
            print(info);
        }));
    });
}

/// A thread cannot be stopped from outside, so a hang ends the process.
fn watch(running: &Weak<Running>) {
    let (mut waits, mut watched, mut excused) = (BTreeMap::new(), None, Duration::ZERO);
    longest_new_wait(&mut waits);
    while let Some(running) = running.upgrade() {
        let waited = longest_new_wait(&mut waits);
        if let Some((label, start)) = &*running.lock().unwrap() {
            let is_same_case = watched.replace(*start) == Some(*start);
            excused = if is_same_case { excused + waited } else { waited };
            if start.elapsed() > HANG + excused {
                say(&format!("HANG: {label}"));
                std::process::exit(1);
            }
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// The longest that a thread has waited for a core since the last call. A case may be waiting for any thread, such as
/// the compiler's.
fn longest_new_wait(waits: &mut BTreeMap<PathBuf, u64>) -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let new_waits = threads.filter_map(|thread| {
        let figures = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let nanos: u64 = figures.split(' ').nth(1)?.parse().ok()?;
        nanos.checked_sub(waits.insert(thread.path(), nanos).unwrap_or(0))
    });
    Duration::from_nanos(new_waits.max().unwrap_or(0))
}

/// Goes past the test harness's capture, which a dying process would take with it.
fn say(line: &str) {
    let _ = writeln!(std::io::stderr(), "{line}");
}

#[test]
fn the_guard_notices_what_it_is_there_for() {
    let mut guard = Guard::new(Budget { fuel: 0, memory_bytes: 0 });
    guard.case("innocent", || Ok(()));
    guard.case("complains", || Err("no".to_owned()));
    guard.case("hides a panic", || {
        let _ = panic::catch_unwind(|| panic!("on purpose"));
        Ok(())
    });
    guard.case("allocates", || {
        std::hint::black_box(vec![0_u8; 2 * MEMORY_OVERHEAD_BYTES as usize]);
        Ok(())
    });
    assert_eq!(guard.problems.len(), 3, "{:?}", guard.problems);
}
