//! Limits the number of outgoing connections, by closing the least recently used ones.
//!
//! A connection that is in use stays open even beyond the limit, because it would only be dialled
//! again. So the limit is exceeded only if more connections than that were in use when the last one
//! was opened.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tokio::sync::Notify;
use tokio::time::Instant;

use super::limits::Limits;

#[derive(Default)]
pub(super) struct Roster {
    open: Mutex<Vec<Weak<Lease>>>,
}

/// A connection's entry in the roster, which the connection holds while it is open.
pub(super) struct Lease {
    used_at: Mutex<Instant>,
    pub ended: Notify,
}

impl Lease {
    pub fn renew(&self) {
        *lock(&self.used_at) = Instant::now();
    }
}

impl Roster {
    pub fn enrol(&self, limits: &Limits) -> Arc<Lease> {
        let lease = Arc::new(Lease { used_at: Mutex::new(Instant::now()), ended: Notify::new() });
        let mut open = lock(&self.open);
        let mut leases: Vec<Arc<Lease>> = open.iter().filter_map(Weak::upgrade).collect();
        leases.sort_by_cached_key(|lease| *lock(&lease.used_at));
        let excess = (leases.len() + 1).saturating_sub(limits.connections);
        let is_unused = |lease: &&Arc<Lease>| lock(&lease.used_at).elapsed() >= limits.in_use_for;
        let ended = leases[..excess].iter().take_while(is_unused).count();
        leases.drain(..ended).for_each(|lease| lease.ended.notify_one());
        *open = leases.iter().chain([&lease]).map(Arc::downgrade).collect();
        lease
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
