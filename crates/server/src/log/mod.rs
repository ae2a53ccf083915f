//! The one log that all of a node's replicas share.
//!
//! A sync costs about the same however much it covers, so a single thread takes whatever batches
//! came in during the last sync, writes them as one record and syncs once. The busier the node, the
//! more each sync carries. The log is read only at start: the node keeps what it needs in memory.
//!
//! Under load, space is reclaimed on a second thread, which exists only while it works, so that
//! commits go on while live data is copied out of old files. An idle log shrinks to what is live.
//!
//! A write or sync that fails stops the node. After a failed sync nobody knows what the disk holds,
//! and a second attempt can succeed without having written anything.

mod engine;
mod order;
mod region;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use waypoint_node::{Write, WriteNumber};

use crate::inbox::{Inbox, Input};
use crate::memory;
use crate::process;
use crate::usage::Meters;
pub use engine::{Log, LogError};

/// No more batches join a sync that carries this much, so that the first of them is not kept waiting.
const SYNC_BYTES_MAX: usize = 16 << 20;

/// How often old files are looked for while there are writes.
const PURGE_INTERVAL: Duration = Duration::from_millis(100);

/// A group that cannot commit cannot checkpoint either, so a purge waits no longer than this.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(5);

/// After this long without a write, the log shrinks to what is live.
const IDLE_AFTER: Duration = Duration::from_secs(8);

struct Batch {
    number: WriteNumber,
    writes: Vec<Write>,
}

/// The way to the thread that writes. Its queue is bounded by the node, which takes on no new work
/// while too much is unsynced.
pub struct LogWriter {
    batches: Sender<Batch>,
    thread: JoinHandle<()>,
}

impl LogWriter {
    pub fn start(log: Log, inbox: Arc<Inbox>, meters: Arc<Meters>) -> io::Result<LogWriter> {
        let (batches, queue) = mpsc::channel();
        let writer = Writer {
            log,
            queue,
            inbox,
            meters,
            purge: None,
            looked_at: Instant::now(),
            asked_at: None,
        };
        Ok(LogWriter { batches, thread: process::spawn_vital("log", move || writer.run())? })
    }

    /// The inbox hears when it is durable.
    pub fn store(&self, number: WriteNumber, writes: Vec<Write>) {
        // The thread outlives this sender, or the process has aborted.
        let _ = self.batches.send(Batch { number, writes });
    }

    /// Returns when everything has been written, and the files are closed.
    pub fn finish(self) {
        drop(self.batches);
        let _ = self.thread.join();
    }
}

struct Writer {
    log: Log,
    queue: Receiver<Batch>,
    inbox: Arc<Inbox>,
    meters: Arc<Meters>,
    purge: Option<JoinHandle<()>>,
    /// When old files were last looked for.
    looked_at: Instant,
    /// When the node was asked for the checkpoints that the next purge waits for.
    asked_at: Option<Instant>,
}

impl Writer {
    fn run(mut self) {
        loop {
            memory::release_now_and_then();
            let next = if self.log.is_mostly_garbage() {
                self.queue.recv_timeout(IDLE_AFTER)
            } else {
                self.queue.recv().map_err(RecvTimeoutError::from)
            };
            match next {
                Ok(first) => self.commit(first),
                Err(RecvTimeoutError::Timeout) => self.log.shrink(),
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        if let Some(purge) = self.purge {
            let _ = purge.join();
        }
    }

    fn commit(&mut self, first: Batch) {
        let Batch { mut number, mut writes } = first;
        let mut size_bytes: usize = writes.iter().map(Write::size_bytes).sum();
        while size_bytes < SYNC_BYTES_MAX
            && let Ok(next) = self.queue.try_recv()
        {
            size_bytes += next.writes.iter().map(Write::size_bytes).sum::<usize>();
            number = next.number;
            writes.extend(next.writes);
        }

        let written_bytes = self.log.write_and_sync(&writes).unwrap_or_else(|error| fail(&error));
        self.inbox.push(Input::Synced(number));
        if written_bytes > 0 {
            self.meters.count_sync(written_bytes);
        }
        if self.looked_at.elapsed() > PURGE_INTERVAL {
            self.looked_at = Instant::now();
            self.reclaim();
        }
    }

    /// The engine reads a whole record for each entry that it copies out of an old file, which is
    /// far slower than the log grows. So checkpoints come first, and leave it little to copy.
    fn reclaim(&mut self) {
        let is_purging = self.purge.as_ref().is_some_and(|purge| !purge.is_finished());
        match self.asked_at {
            None if is_purging || !self.log.is_large() => {}
            None => {
                self.inbox.push(Input::CheckpointsWanted(self.log.ask_for_checkpoints()));
                self.asked_at = Some(Instant::now());
            }
            Some(at) if self.log.awaits_checkpoints() && at.elapsed() < CHECKPOINT_PATIENCE => {}
            Some(_) => {
                self.asked_at = None;
                self.start_purge();
            }
        }
    }

    fn start_purge(&mut self) {
        let purger = self.log.purger();
        let inbox = Arc::clone(&self.inbox);
        let purge = move || {
            let groups = purger.purge().unwrap_or_else(|error| fail(&error));
            inbox.push(Input::CheckpointsWanted(groups));
        };
        self.purge = process::spawn_vital("purge", purge)
            .inspect_err(|error| tracing::warn!("cannot start to free old log files: {error}"))
            .ok();
    }
}

fn fail(error: &LogError) -> ! {
    process::halt(format_args!(
        "its log cannot be written: {error}. Free or replace the disk, then start it again"
    ))
}
