//! Memory policy: a busy node uses more memory for speed, and a quiet node returns it to the
//! system.
//!
//! A busy node spends much of its time in cache and TLB misses, so it enables huge pages and keeps
//! the blocks that it has freed. A quiet node may be one of hundreds on its host, so it does
//! neither.
//!
//! Memory is not returned automatically. Many of a node's buffers are allocated on one thread and
//! freed on another. The allocator reclaims such a block only when the allocating thread next runs
//! short, which an idle thread never does. So each long-lived thread calls [`tend`] before it
//! waits. On a quiet node, that releases empty pages, and occasionally *trims* the partly used ones
//! (`trim.rs`).

mod allocator;
mod limit;
#[cfg(target_os = "linux")]
mod trim;

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub use allocator::Allocator;
pub use limit::agent_bytes_max;

/// The least time between releases of memory. Released memory costs a page fault when it is next
/// used.
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);
/// A node counts as busy while it writes this much to its log in each `RELEASE_INTERVAL`.
const BUSY_BYTES_MIN: usize = 8 << 20;

/// After a busy period, a thread first trims when it has been quiet for one to two times this long.
/// It trims again whenever the quiet time has doubled, because a node keeps freeing memory for a
/// while: first outcomes, when they are forgotten, and then its logs.
const FIRST_TRIM_AFTER: Duration = Duration::from_secs(10);
const LAST_TRIM_AFTER: Duration = Duration::from_secs(3600);

/// Light work fragments the heap too, so the schedule of trims restarts whenever this much has been
/// logged.
const TRIMMED_WORK_BYTES: usize = 256 << 10;

static LOGGED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// `None` while the node is quiet.
static BUSY_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

thread_local! {
    static WAS_BUSY: Cell<bool> = const { Cell::new(false) };
    /// How many multiples of [`TRIMMED_WORK_BYTES`] had been logged when this thread last checked.
    static WORK_SEEN: Cell<usize> = const { Cell::new(0) };
    /// When this thread became quiet, and how long after that its next trim is due.
    static NEXT_TRIM: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    static RELEASED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Decides whether the node is busy, from how fast it writes to its log.
pub struct Gauge {
    since: Instant,
    bytes: usize,
}

impl Gauge {
    pub fn start() -> Gauge {
        Gauge { since: Instant::now(), bytes: 0 }
    }

    pub fn count(&mut self, logged_bytes: usize) {
        let now = Instant::now();
        if now > self.since + RELEASE_INTERVAL {
            *self = Gauge::start();
        }
        LOGGED_BYTES.fetch_add(logged_bytes, Ordering::Relaxed);
        self.bytes += logged_bytes;
        if self.bytes >= BUSY_BYTES_MIN {
            *self = Gauge::start();
            if BUSY_UNTIL.lock().replace(now + RELEASE_INTERVAL).is_none() {
                allow_huge_pages(true);
            }
        }
    }
}

/// Allows or forbids transparent huge pages. A process should forbid them when it starts, because
/// the allocator asks for them everywhere.
pub fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!is_allowed);
    #[cfg(not(target_os = "linux"))]
    let _ = is_allowed;
}

/// Applies the memory policy to the calling thread. A long-lived thread calls this before it waits.
pub fn tend() {
    let now = Instant::now();
    let is_busy = is_busy(now);
    if WAS_BUSY.replace(is_busy) != is_busy {
        allocator::keep_blocks(is_busy);
        #[cfg(target_os = "linux")]
        trim::release_parked_blocks();
        begin_trims(now);
    }
    if is_busy || now < RELEASED_AT.get() + RELEASE_INTERVAL {
        return;
    }
    trim_if_due(now);
    release_empty_pages();
    RELEASED_AT.set(Instant::now());
}

fn release_empty_pages() {
    // SAFETY: it takes no pointer, may be called on any thread at any time, and touches only blocks
    // that are already free. Under another global allocator it finds none.
    #[allow(unsafe_code)]
    unsafe {
        libmimalloc_sys::mi_collect(true);
    }
}

/// How long a thread that nothing else would wake may wait before it calls [`tend`] again.
pub fn timeout() -> Duration {
    if WAS_BUSY.get() {
        return RELEASE_INTERVAL;
    }
    let Some((quiet_at, wait)) = NEXT_TRIM.get() else { return Duration::MAX };
    (quiet_at + wait).saturating_duration_since(Instant::now()).max(RELEASE_INTERVAL)
}

/// Schedules the first trim at a random time, because the nodes on one host become quiet together
/// and must not all trim at once.
fn begin_trims(quiet_at: Instant) {
    NEXT_TRIM.set(Some((quiet_at, FIRST_TRIM_AFTER.mul_f64(1.0 + fastrand::f64()))));
}

fn trim_if_due(now: Instant) {
    let work = LOGGED_BYTES.load(Ordering::Relaxed) / TRIMMED_WORK_BYTES;
    if WORK_SEEN.replace(work) != work {
        begin_trims(now);
    }
    let Some((quiet_at, wait)) = NEXT_TRIM.get() else { return };
    if now >= quiet_at + wait {
        #[cfg(target_os = "linux")]
        {
            trim::release_parked_blocks();
            release_empty_pages();
            trim::park_free_blocks();
        }
        let wait = 2 * (now - quiet_at);
        NEXT_TRIM.set((wait <= LAST_TRIM_AFTER).then_some((quiet_at, wait)));
    }
}

fn is_busy(now: Instant) -> bool {
    let mut busy_until = BUSY_UNTIL.lock();
    if busy_until.take_if(|until| *until <= now).is_some() {
        allow_huge_pages(false);
    }
    busy_until.is_some()
}
