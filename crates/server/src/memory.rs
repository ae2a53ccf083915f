//! Gives freed memory back to the operating system.
//!
//! Most of a node's buffers are made on one thread and freed on another. The allocator takes such a
//! block back only when the thread that made it next runs short, which an idle thread never does. So
//! without this a node keeps a sample of every burst that it has seen, and looks as if it leaked.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Memory that was given back costs a page fault when it is next used, so not too often.
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);

thread_local! {
    static RELEASED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// For a long-lived thread to call whenever it is about to wait.
pub fn release_now_and_then() {
    if RELEASED_AT.get().elapsed() < RELEASE_INTERVAL {
        return;
    }
    // SAFETY: it takes no pointer, may be called on any thread at any time, and touches only blocks
    // that are already free. Under another global allocator it finds none.
    #[allow(unsafe_code)]
    unsafe {
        libmimalloc_sys::mi_collect(true);
    }
    RELEASED_AT.set(Instant::now());
}
