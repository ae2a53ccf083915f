//! Tells a process that was merely paused from one whose machine was put back to a snapshot.
//!
//! Both see a gap in time. But the kernel of a paused process goes on acknowledging what its peers send, so
//! their connections survive. If a machine has run on after its snapshot, each of its connections has either
//! moved on or timed out at the other end, and brings the restored machine nothing new.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// This is time enough for several pings.
const LISTEN_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Vigil {
    is_kept: AtomicBool,
    /// When the oldest connection that has brought something during the vigil was opened.
    oldest: Mutex<Option<Instant>>,
    heard: Condvar,
}

impl Vigil {
    pub fn is_kept(&self) -> bool {
        self.is_kept.load(Ordering::Relaxed)
    }

    /// Call this when a connection that had read all there was during the vigil brings something more.
    pub fn hear(&self, opened_at: Instant) {
        let mut oldest = self.oldest.lock();
        *oldest = Some(oldest.map_or(opened_at, |it| it.min(opened_at)));
        self.heard.notify_one();
    }

    pub fn wait_for_connection_older_than(&self, moment: Instant) -> bool {
        let mut oldest = self.oldest.lock();
        *oldest = None;
        self.is_kept.store(true, Ordering::Relaxed);
        let is_old = |oldest: &Option<Instant>| oldest.is_some_and(|opened_at| opened_at < moment);
        self.heard.wait_while_for(&mut oldest, |oldest| !is_old(oldest), LISTEN_TIME);
        self.is_kept.store(false, Ordering::Relaxed);
        is_old(&oldest)
    }
}
