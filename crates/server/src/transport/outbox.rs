//! The bounded queue of packets for one connection. The node's thread pushes packets, and the
//! connection's task takes them.

use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

use super::{Payload, frame};

pub(super) struct Outbox<P> {
    queue: Mutex<Queue<P>>,
    filled: Notify,
}

pub(super) struct Queue<P> {
    pub packets: Vec<P>,
    pub bytes: usize,
    /// Whether a packet was dropped because the queue was full.
    pub has_overflowed: bool,
    largest_bytes: usize,
    pub first_at: Option<std::time::Instant>,
}

impl<P> Default for Queue<P> {
    fn default() -> Queue<P> {
        Queue { packets: Vec::new(), bytes: 0, has_overflowed: false, largest_bytes: 0, first_at: None }
    }
}

impl<P: Payload> Outbox<P> {
    pub fn new() -> Outbox<P> {
        Outbox { queue: Mutex::default(), filled: Notify::new() }
    }

    /// Returns false if there was no room. The largest packet does not count against the bound, so
    /// one of any size can be sent, and does not crowd out the small ones behind it.
    pub fn push(&self, packet: P, max_bytes: usize) -> bool {
        let size = frame::size_bytes(&packet) + size_of::<P>();
        let mut queue = self.lock();
        let largest_bytes = queue.largest_bytes.max(size);
        if queue.bytes + size - largest_bytes > max_bytes {
            queue.has_overflowed = true;
            return false;
        }
        let was_empty = queue.packets.is_empty();
        queue.first_at.get_or_insert_with(std::time::Instant::now);
        queue.packets.push(packet);
        queue.bytes += size;
        queue.largest_bytes = largest_bytes;
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        }
        true
    }

    pub async fn wait_for_packets(&self) {
        while self.lock().packets.is_empty() {
            self.filled.notified().await;
        }
    }

    pub fn take(&self) -> Queue<P> {
        mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, Queue<P>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
