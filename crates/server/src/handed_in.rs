//! Bounds the large results that workers have handed in, and that their places have yet to take. No account has those,
//! and a worker may make them much faster than a busy place takes them.
//!
//! A *huge* result makes its node busy by itself, while it is copied to the disks and the peers. Another such step would
//! take as much again beside those copies, only to be discarded. So the workers that have made one wait until the node
//! is no longer busy, and then go on one at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use waypoint_node::JobDone;

use crate::inbox::{Inbox, Input};

const COUNTED_BYTES_MIN: usize = 256 << 10;
const WAITING_BYTES_MAX: usize = 16 << 20;
/// A result is huge from this part of the node's memory on.
const HUGE_FRACTION: u64 = 40;
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A node stays busy while a place cannot commit, and other places need the worker.
const PATIENCE: Duration = Duration::from_secs(8);

pub struct HandedIn {
    bytes: Mutex<usize>,
    has_shrunk: Condvar,
    node_bytes: u64,
    turns: Turns,
}

#[derive(Default)]
struct Turns {
    is_node_busy: AtomicBool,
    /// Until then, a worker that has gone on may be about to make the node busy.
    taken_until: Mutex<Option<Instant>>,
}

/// Counts a result until it is dropped.
struct Receipt(Arc<HandedIn>, usize);

impl HandedIn {
    pub fn new(node_bytes: u64) -> HandedIn {
        let (bytes, has_shrunk, turns) = Default::default();
        HandedIn { bytes, has_shrunk, node_bytes, turns }
    }

    pub fn set_node_busy(&self, is_busy: bool) {
        self.turns.is_node_busy.store(is_busy, Relaxed);
    }

    /// Does the work, and hands its result in. After a large one, the worker waits until few are left.
    pub fn run(self: Arc<Self>, work: impl FnOnce() -> JobDone, inbox: Arc<Inbox>) {
        let began = Instant::now();
        let mut done = work();
        let bytes = done.size_bytes();
        if bytes < COUNTED_BYTES_MIN {
            return inbox.push(Input::JobDone(done));
        }
        *self.bytes.lock() += bytes;
        done.attach(Box::new(Receipt(Arc::clone(&self), bytes)));
        inbox.push(Input::JobDone(done));
        drop(inbox);
        let handed_at = Instant::now();
        self.has_shrunk.wait_while(&mut self.bytes.lock(), |bytes| *bytes >= WAITING_BYTES_MAX);
        if bytes as u64 > self.node_bytes / HUGE_FRACTION {
            let step_time = began.elapsed();
            // The node hears of the result once its record is made, which takes about as long as taking it did.
            std::thread::sleep(handed_at.elapsed().clamp(RECHECK_INTERVAL, PATIENCE / 8));
            while !self.turns.take(Instant::now(), step_time) && handed_at.elapsed() < PATIENCE {
                std::thread::sleep(RECHECK_INTERVAL);
            }
        }
    }
}

impl Turns {
    /// Returns whether a worker may go on, whose last step took this long.
    fn take(&self, now: Instant, step_time: Duration) -> bool {
        let mut taken_until = self.taken_until.lock();
        let is_busy = self.is_node_busy.load(Relaxed);
        taken_until.take_if(|until| is_busy || *until <= now);
        let may_go = !is_busy && taken_until.is_none();
        if may_go {
            *taken_until = Some(now + step_time);
        }
        may_go
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        *self.0.bytes.lock() -= self.1;
        self.0.has_shrunk.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_huge_results_workers_go_on_one_at_a_time_and_not_while_the_node_is_busy() {
        let (handed_in, start) = (HandedIn::new(1 << 30), Instant::now());
        let may_go = |is_busy, millis| {
            handed_in.set_node_busy(is_busy);
            handed_in.turns.take(start + Duration::from_millis(millis), Duration::from_secs(1))
        };
        assert!(!may_go(true, 0));
        assert!(may_go(false, 100) && !may_go(false, 200));
        // That worker's next step has been a small one.
        assert!(may_go(false, 1100));
        assert!(!may_go(true, 1200) && may_go(false, 1300));
    }
}
