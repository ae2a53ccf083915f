//! Writes to standard error without blocking the caller.
//!
//! A write to standard error blocks if its reader has stalled. A blocked thread could keep the node
//! from serving, from stopping, or from exiting when its disk has failed. So lines are queued for a
//! dedicated thread. When the queue is full, further lines are counted and dropped.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::process;

const UNWRITTEN_BYTES_MAX: usize = 256 << 10;

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), unwritten_bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// The size of the queued lines, including the line that is being written.
    unwritten_bytes: usize,
    dropped: u64,
}

/// A writer that queues each write as one whole line, which is how the `tracing` subscriber writes.
pub struct Outlet;

impl Write for Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.unwritten_bytes < UNWRITTEN_BYTES_MAX {
            queue.unwritten_bytes += line.len();
            queue.lines.push_back(line.to_vec());
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() -> io::Result<()> {
    process::spawn_critical("stderr", write_for_ever).map(drop)
}

/// Returns when all has been written, or the time has run out.
pub fn drain(timeout: Duration) {
    CHANGED.wait_while_for(&mut QUEUE.lock(), |queue| queue.unwritten_bytes > 0, timeout);
}

fn write_for_ever() {
    loop {
        let line = next_line();
        // There is nowhere to say that this failed.
        let _ = io::stderr().write_all(&line);
        let count = note_written(line.len());
        if count > 0 {
            tracing::warn!(event = "lines_dropped", count, "standard error was not being read");
        }
    }
}

fn next_line() -> Vec<u8> {
    let mut queue = QUEUE.lock();
    CHANGED.wait_while(&mut queue, |queue| queue.lines.is_empty());
    queue.lines.pop_front().unwrap_or_default()
}

/// Records that a line was written. Once the queue is empty, returns how many lines were dropped.
fn note_written(bytes: usize) -> u64 {
    let mut queue = QUEUE.lock();
    queue.unwritten_bytes -= bytes;
    CHANGED.notify_all();
    if queue.lines.is_empty() { std::mem::take(&mut queue.dropped) } else { 0 }
}
