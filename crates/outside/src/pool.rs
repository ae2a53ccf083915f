//! The connections to one resource: a limit on those in use, and the idle ones.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Shorter than the five seconds for which many HTTP servers keep a connection.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(3);

pub struct Pool<C> {
    /// Oldest first, each with when it was last used.
    idle: Mutex<Vec<(C, Instant)>>,
    permits: Semaphore,
}

impl<C> Pool<C> {
    pub fn new(connections_max: usize) -> Pool<C> {
        Pool { idle: Mutex::default(), permits: Semaphore::new(connections_max) }
    }

    /// Waits for the right to use one connection.
    pub async fn permit(&self) -> SemaphorePermit<'_> {
        self.permits.acquire().await.expect("the semaphore is never closed")
    }

    /// The connection that was used last, so that those beyond what the load needs grow old, and how long ago that was.
    pub fn take(&self) -> Option<(C, Duration)> {
        self.idle.lock().pop().map(|(connection, since)| (connection, since.elapsed()))
    }

    pub fn give_back(&self, connection: C) {
        self.idle.lock().push((connection, Instant::now()));
    }

    /// Closes those that have long been idle, and returns whether any is left.
    pub fn close_idle(&self) -> bool {
        let mut idle = self.idle.lock();
        idle.retain(|(_, since)| since.elapsed() < IDLE_TIME_MAX);
        !idle.is_empty()
    }
}
