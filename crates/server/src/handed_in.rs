//! Bounds the large results that workers have handed in, and that their places have yet to take. No account has those,
//! and a worker may make them much faster than a busy place takes them.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use waypoint_node::JobDone;

use crate::inbox::{Inbox, Input};

const COUNTED_BYTES_MIN: usize = 256 << 10;
const WAITING_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub struct HandedIn {
    bytes: Mutex<usize>,
    has_shrunk: Condvar,
}

/// Counts a result until it is dropped.
struct Receipt(Arc<HandedIn>, usize);

impl HandedIn {
    /// After a large result, the worker waits until few are left.
    pub fn add(self: Arc<Self>, mut done: JobDone, inbox: Arc<Inbox>) {
        let bytes = done.size_bytes();
        if bytes < COUNTED_BYTES_MIN {
            return inbox.push(Input::JobDone(done));
        }
        *self.bytes.lock() += bytes;
        done.attach(Box::new(Receipt(Arc::clone(&self), bytes)));
        inbox.push(Input::JobDone(done));
        drop(inbox);
        self.has_shrunk.wait_while(&mut self.bytes.lock(), |bytes| *bytes >= WAITING_BYTES_MAX);
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        *self.0.bytes.lock() -= self.1;
        self.0.has_shrunk.notify_all();
    }
}
