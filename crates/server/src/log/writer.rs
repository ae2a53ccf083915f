//! The thread that writes the log.
//!
//! If the disk is full, the thread tells the node and retries the writes until they fit. Any other
//! failure stops the node. In particular, a failed sync is never retried: the contents of the disk
//! are then unknown, and a second sync can report success without having written anything.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use waypoint_node::{Room, Write, WriteNumber};

use super::files::{Files, Progress};
use super::{Directory, Log, LogError};
use crate::inbox::{Inbox, Input};
use crate::process;
use crate::usage::Meters;

/// A sync takes no more batches once it has this many bytes, so that its first batch is not delayed
/// long.
const SYNC_BYTES_MAX: usize = 16 << 20;

/// This is more than one so that freeing keeps ahead of writing, and small so that commits wait
/// little.
const SEGMENTS_FREED_PER_SYNC_MAX: usize = 4;

/// How often free space is measured while there are writes, or while the disk is short of space.
const MEASURE_INTERVAL: Duration = Duration::from_millis(200);

/// After this long without a write, the log shrinks to what is live.
const IDLE_AFTER: Duration = Duration::from_secs(8);

pub(super) struct Batch {
    pub number: WriteNumber,
    pub writes: Vec<Write>,
}

/// A handle to the thread that writes the log. The queue has no bound, because the node accepts no
/// new work while too much is unsynced.
pub struct LogWriter {
    batches: Sender<Batch>,
    thread: JoinHandle<()>,
    pub progress: Progress,
}

impl LogWriter {
    pub fn start(log: Log<Directory>, inbox: Arc<Inbox>, meters: Arc<Meters>) -> io::Result<Self> {
        let (batches, queue) = mpsc::channel();
        let progress = log.files.progress.clone();
        let run = move || write_or_halt(log, queue, inbox, meters);
        Ok(LogWriter { batches, thread: process::spawn_critical("log", run)?, progress })
    }

    /// Queues a batch of writes. The inbox gets [`Input::Synced`] when the batch is durable.
    pub fn store(&self, number: WriteNumber, writes: Vec<Write>) {
        // The thread outlives this sender, or the process has aborted.
        let _ = self.batches.send(Batch { number, writes });
    }

    /// Returns when all that fits on the disk has been written, and the files are closed.
    pub fn finish(self) {
        drop(self.batches);
        let _ = self.thread.join();
    }
}

/// Returns when the queue is closed.
pub(super) fn write_or_halt(
    log: Log<impl Files>,
    queue: Receiver<Batch>,
    inbox: Arc<Inbox>,
    meters: Arc<Meters>,
) {
    let now = Instant::now();
    let (room, measured_at, busy_at) = (Room::Plenty, now, now);
    let writer = Writer { log, queue, inbox, meters, room, measured_at, busy_at };
    writer.run().unwrap_or_else(|error| fail(&error));
}

struct Writer<F> {
    log: Log<F>,
    queue: Receiver<Batch>,
    inbox: Arc<Inbox>,
    meters: Arc<Meters>,
    /// The state of the disk's free space that was last reported to the node.
    room: Room,
    measured_at: Instant,
    busy_at: Instant,
}

impl<F: Files> Writer<F> {
    fn run(mut self) -> Result<(), LogError> {
        self.measure_room()?;
        loop {
            let next = match self.wait_for_writes()? {
                Ok(batch) => Some(batch),
                Err(RecvTimeoutError::Timeout) => self.tidy()?,
                Err(RecvTimeoutError::Disconnected) => {
                    return unless_full(self.log.add_end_marker());
                }
            };
            if let Some(first) = next {
                self.commit(first)?;
                self.reclaim()?;
            }
            if self.measured_at.elapsed() >= MEASURE_INTERVAL {
                self.measure_room()?;
            }
        }
    }

    /// Waits for a batch that has writes. An empty batch is the node's check for a hung disk, and
    /// is answered here. Such checks do not count as work, because the log would then never be
    /// idle.
    fn wait_for_writes(&mut self) -> Result<Result<Batch, RecvTimeoutError>, LogError> {
        let (began, timeout) = (Instant::now(), self.timeout());
        loop {
            match self.queue.recv_timeout(timeout.saturating_sub(began.elapsed())) {
                Ok(Batch { number, writes }) if writes.is_empty() => {
                    self.log.probe()?;
                    self.inbox.push(Input::Synced(number));
                }
                next => return Ok(next),
            }
        }
    }

    /// How long to wait for writes before doing maintenance.
    fn timeout(&self) -> Duration {
        if self.room != Room::Plenty {
            MEASURE_INTERVAL
        } else if self.log.is_mostly_garbage() || !self.log.has_end_marker() {
            IDLE_AFTER
        } else {
            Duration::MAX
        }
    }

    fn commit(&mut self, mut batch: Batch) -> Result<(), LogError> {
        let mut size_bytes: usize = batch.writes.iter().map(Write::size_bytes).sum();
        while size_bytes < SYNC_BYTES_MAX
            && let Ok(next) = self.queue.try_recv()
        {
            size_bytes += next.writes.iter().map(Write::size_bytes).sum::<usize>();
            batch.join(next);
        }
        let began = Instant::now();
        match self.log.write_and_sync(&batch.writes) {
            Err(LogError::Full) => return self.commit_when_there_is_room(batch),
            outcome => outcome?,
        }
        self.report_synced(batch.number);
        self.meters.sync_times.lock().record(self.busy_at - began);
        Ok(())
    }

    fn commit_when_there_is_room(&mut self, mut batch: Batch) -> Result<(), LogError> {
        loop {
            unless_full(self.log.make_room())?;
            match self.log.write_and_sync(&batch.writes) {
                Err(LogError::Full) => self.report_room(Room::Full),
                outcome => break outcome?,
            }
            std::thread::sleep(MEASURE_INTERVAL);
            loop {
                match self.queue.try_recv() {
                    Ok(next) => batch.join(next),
                    Err(TryRecvError::Empty) => break,
                    // The node is stopping, and has acknowledged nothing that depends on these
                    // writes.
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
        }
        self.report_synced(batch.number);
        self.measure_room()
    }

    fn report_synced(&mut self, number: WriteNumber) {
        self.inbox.push(Input::Synced(number));
        self.meters.count_sync(self.log.take_written_bytes());
        self.busy_at = Instant::now();
    }

    fn reclaim(&mut self) -> Result<(), LogError> {
        let groups = self.log.ask_for_checkpoints();
        if !groups.is_empty() {
            self.inbox.push(Input::CheckpointsWanted(groups));
        }
        for _ in 0..SEGMENTS_FREED_PER_SYNC_MAX {
            if !unless_full(self.log.reclaim())? {
                break;
            }
        }
        Ok(())
    }

    /// Shrinks an idle log and adds the end marker. Returns the batch that interrupted this, if
    /// any.
    fn tidy(&mut self) -> Result<Option<Batch>, LogError> {
        if self.busy_at.elapsed() < IDLE_AFTER {
            return Ok(None);
        }
        let mut next = None;
        if self.log.is_mostly_garbage() {
            unless_full(self.log.shrink(|| {
                next = self.queue.try_recv().ok();
                next.is_none()
            }))?;
        }
        unless_full(self.log.add_end_marker())?;
        self.busy_at = Instant::now();
        Ok(next)
    }

    fn measure_room(&mut self) -> Result<(), LogError> {
        self.measured_at = Instant::now();
        let room = self.log.measure_room()?;
        self.report_room(room);
        Ok(())
    }

    fn report_room(&mut self, room: Room) {
        if std::mem::replace(&mut self.room, room) == room {
            return;
        }
        match room {
            Room::Plenty => tracing::warn!(event = "disk_ok", "this node's disk has room again"),
            Room::Short => tracing::warn!(
                event = "disk_short",
                "this node's disk is nearly full: it hands its places to other replicas if it can, \
                 and otherwise refuses launches and arrivals. Free some space"
            ),
            Room::Full => tracing::error!(
                event = "disk_full",
                "this node's disk is full, so it takes no part in the cluster. Free some space, and \
                 it will carry on by itself"
            ),
        }
        self.inbox.push(Input::Room(room));
    }
}

impl Batch {
    fn join(&mut self, next: Batch) {
        self.number = next.number;
        self.writes.extend(next.writes);
    }
}

/// Ignores a full disk, for maintenance that can be left until later.
fn unless_full<T: Default>(outcome: Result<T, LogError>) -> Result<T, LogError> {
    match outcome {
        Err(LogError::Full) => Ok(T::default()),
        outcome => outcome,
    }
}

fn fail(error: &LogError) -> ! {
    process::halt(format_args!(
        "its log has failed: {error}. Check or replace the disk, then start it again, and it will \
         catch up from the other replicas"
    ))
}
