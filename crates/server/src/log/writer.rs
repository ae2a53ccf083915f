//! The thread that writes the log.
//!
//! If the disk is full, the thread tells the node and retries the writes until they fit. Any other
//! failure stops the node. In particular, a failed sync is never retried: the contents of the disk
//! are then unknown, and a second sync can report success without having written anything.
//!
//! Only a flush lets the log free its entries, and a flush needs space. So a large write waits while it would take that
//! space. Otherwise a burst could fill the disk with entries that can never be flushed.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use waypoint_node::{DiskSpace, Room, Write, WriteNumber};

use super::batch::Batch;
use super::deduplicate::Deduplicator;
use super::files::{Files, Progress};
use super::scrub::Scrubber;
use super::{Directory, Log, LogError, overtake};
use crate::damage::CurrentCopies;
use crate::inbox::{Inbox, Input};
use crate::pool::Pool;
use crate::process;
use crate::usage::Meters;
use crate::watermark::WatermarkFile;

/// A sync takes no more batches once it has this many bytes, so that its first batch is not delayed
/// long.
const SYNC_BYTES_MAX: usize = 16 << 20;

/// This is more than one so that freeing keeps ahead of writing, and small so that commits wait
/// little.
const SEGMENTS_FREED_PER_SYNC_MAX: usize = 4;

/// How often free space is measured while there are writes, or while the disk is short of space.
const MEASURE_INTERVAL: Duration = Duration::from_millis(200);

/// A write of up to this size may use the last of the space.
const SMALL_WRITE_BYTES_MAX: usize = 64 << 10;
/// The disk counts as full once writes have waited this long for space.
const FULL_AFTER: Duration = Duration::from_millis(600);
/// If flushes have freed nothing for this long, the log stops leaving space for them. Its entries may not be committed yet.
const FLUSH_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// After this long without a record, the log shrinks to what is live.
const IDLE_AFTER: Duration = Duration::from_secs(8);
/// The checkpoints and elections that follow the last record put that off only this long.
const SETTLED_AFTER: Duration = Duration::from_millis(500);

/// After this long without a write, the watermark is brought up to date.
const QUIET_AFTER: Duration = Duration::from_millis(200);

/// A smaller batch takes less time to prepare than to hand to another thread.
const HANDED_OVER_BYTES_MIN: usize = 64 << 10;
/// A node has one thread to prepare batches for each so many of its cores.
const CORES_PER_PREPARER: usize = 3;

/// A handle to the thread that writes the log. The queue has no bound, because the node accepts no
/// new work while too much is unsynced.
pub struct LogWriter {
    batches: Sender<Arc<Batch>>,
    preparers: Option<Pool>,
    deduplicator: Arc<Deduplicator>,
    thread: JoinHandle<()>,
    pub progress: Progress,
}

impl LogWriter {
    pub fn start(
        log: Log<Directory>,
        watermark: WatermarkFile,
        copies: CurrentCopies,
        cores: usize,
        inbox: Arc<Inbox>,
        meters: Arc<Meters>,
    ) -> io::Result<Self> {
        let (batches, queue) = mpsc::channel();
        let (progress, deduplicator) = (log.files.progress.clone(), log.deduplicator.clone());
        let threads = cores / CORES_PER_PREPARER;
        let preparers = (threads > 0).then(|| Pool::new("prepare", threads, 0));
        let scrubbing = Some((Scrubber::new(log.files.path.clone()), copies));
        let thread = process::spawn_critical("log", || {
            write_or_halt(log, Some(watermark), scrubbing, queue, inbox, meters)
        })?;
        Ok(LogWriter { batches, preparers, deduplicator, thread, progress })
    }

    /// Queues a batch of writes. The inbox gets [`Input::Synced`] when the batch is durable.
    pub fn store(&self, number: WriteNumber, writes: Vec<Write>) {
        let mut batch = Batch::new(number, writes);
        let preparers =
            self.preparers.as_ref().filter(|_| batch.size_bytes >= HANDED_OVER_BYTES_MIN && crate::x::get(&crate::x::PREP) == 1);
        batch.is_handed_over = preparers.is_some();
        let batch = Arc::new(batch);
        // The thread outlives this sender, or the process has aborted.
        let _ = self.batches.send(batch.clone());
        if let Some(preparers) = preparers {
            let deduplicator = self.deduplicator.clone();
            preparers.run(move || _ = batch.prepare(&deduplicator));
        }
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
    watermark: Option<WatermarkFile>,
    scrubbing: Option<(Scrubber, CurrentCopies)>,
    queue: Receiver<Arc<Batch>>,
    inbox: Arc<Inbox>,
    meters: Arc<Meters>,
) {
    let now = Instant::now();
    let (room, measured_at, busy_at) = (Room::Plenty, now, now);
    let copies = scrubbing.as_ref().map(|(_, copies)| copies.clone());
    let writer = Writer {
        spares_space: true,
        log,
        watermark,
        scrubbing,
        queue,
        deferred: None,
        inbox,
        meters,
        room,
        space: None,
        store_bytes: 0,
        measured_at,
        busy_at,
        recorded_at: busy_at,
    };
    let Err(error) = writer.run() else { return };
    if let (LogError::Damaged(_), Some(copies)) = (&error, copies) {
        restart_if_copied(&copies, &error);
    }
    fail(&error)
}

struct Writer<F> {
    log: Log<F>,
    watermark: Option<WatermarkFile>,
    scrubbing: Option<(Scrubber, CurrentCopies)>,
    queue: Receiver<Arc<Batch>>,
    /// A batch that was taken from the queue, and left for the next frame.
    deferred: Option<Arc<Batch>>,
    inbox: Arc<Inbox>,
    meters: Arc<Meters>,
    /// The state of the disk's free space that was last reported to the node.
    room: Room,
    /// The space that was last reported to the node.
    space: Option<DiskSpace>,
    /// The size of the store when the free space was last measured.
    store_bytes: u64,
    measured_at: Instant,
    busy_at: Instant,
    /// Whether large writes wait for flushes. After a wait in vain they do not, until there has been enough space again.
    spares_space: bool,
    recorded_at: Instant,
}

fn has_record(write: &Write) -> bool {
    matches!(write, Write::Entries { entries, .. } if entries.iter().any(|it| !it.data.is_empty()))
}

impl<F: Files> Writer<F> {
    fn run(mut self) -> Result<(), LogError> {
        self.measure_room()?;
        loop {
            let next = self.wait_for_writes()?;
            self.watermark.iter_mut().filter(|_| next.is_err()).for_each(WatermarkFile::catch_up);
            let next = match next {
                Ok(batch) => Some(batch),
                Err(RecvTimeoutError::Timeout) => self.tidy()?,
                Err(RecvTimeoutError::Disconnected) => {
                    self.watermark.iter_mut().for_each(WatermarkFile::seal);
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
            self.report_space();
        }
    }

    /// Waits for a batch that has writes. An empty batch is the node's check for a hung disk, and
    /// is answered here. Such checks do not count as work, because the log would then never be
    /// idle.
    fn wait_for_writes(&mut self) -> Result<Result<Arc<Batch>, RecvTimeoutError>, LogError> {
        if let Some(batch) = self.deferred.take() {
            return Ok(Ok(batch));
        }
        let (began, timeout) = (Instant::now(), self.timeout());
        loop {
            match self.queue.recv_timeout(timeout.saturating_sub(began.elapsed())) {
                Ok(batch) if batch.writes.is_empty() => {
                    self.log.probe()?;
                    self.inbox.push(Input::Synced(batch.number));
                    // The node may be idle because it waits for space.
                    self.measure_room()?;
                }
                next => return Ok(next),
            }
        }
    }

    /// How long to wait for writes before doing maintenance.
    fn timeout(&self) -> Duration {
        if self.watermark.as_ref().is_some_and(WatermarkFile::is_behind) {
            QUIET_AFTER
        } else if self.room != Room::Plenty {
            MEASURE_INTERVAL
        } else if self.log.is_mostly_garbage() || !self.log.has_end_marker() {
            self.idle_after()
        } else {
            Duration::MAX
        }
    }

    /// How long after its last write the log is tidied.
    fn idle_after(&self) -> Duration {
        let since_record = self.busy_at.saturating_duration_since(self.recorded_at);
        match self.log.is_mostly_garbage() {
            true => IDLE_AFTER.saturating_sub(since_record).max(SETTLED_AFTER),
            false => IDLE_AFTER,
        }
    }

    /// Commits this batch, and those behind it that need not be waited for.
    fn commit(&mut self, first: Arc<Batch>) -> Result<(), LogError> {
        let began = Instant::now();
        first.prepare(&self.log.deduplicator);
        let (mut size_bytes, mut batches) = (first.size_bytes, vec![first]);
        while size_bytes < SYNC_BYTES_MAX
            && let Ok(next) = self.queue.try_recv()
        {
            if next.awaits_another_thread() {
                self.deferred = Some(next);
                break;
            }
            size_bytes += next.size_bytes;
            batches.push(next);
        }
        match self.write_to_log(&batches) {
            Err(LogError::Full) => return self.commit_when_there_is_room(batches),
            written => written?,
        }
        self.report_synced(&batches);
        self.meters.sync_times.lock().record(self.busy_at - began);
        Ok(())
    }

    fn commit_when_there_is_room(&mut self, mut batches: Vec<Arc<Batch>>) -> Result<(), LogError> {
        batches.extend(self.deferred.take());
        let (began, mut freed_at) = (Instant::now(), Instant::now());
        while !batches.is_empty() {
            if unless_full(self.write_checkpoints(&mut batches))? {
                freed_at = Instant::now();
            }
            let freed = self.log.make_room();
            self.survive(freed)?;
            self.spares_space &= freed_at.elapsed() < FLUSH_PATIENCE;
            let mut bytes = 0;
            let fitting = batches.iter().take_while(|it| {
                bytes += it.size_bytes;
                bytes <= SMALL_WRITE_BYTES_MAX
            });
            let count = fitting.count().max(1);
            match self.write_to_log(&batches[..count]) {
                Err(LogError::Full) => {}
                written => {
                    written?;
                    self.report_synced(&Vec::from_iter(batches.drain(..count)));
                    freed_at = Instant::now();
                    continue;
                }
            }
            self.report_room(if began.elapsed() < FULL_AFTER { Room::Short } else { Room::Full });
            self.measure_space()?;
            std::thread::sleep(RETRY_INTERVAL);
            loop {
                match self.queue.try_recv() {
                    Ok(next) => batches.push(next),
                    Err(TryRecvError::Empty) => break,
                    // The node is stopping, and has acknowledged nothing that depends on these
                    // writes.
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
        }
        self.measure_room()
    }

    /// Takes the checkpoints out of these batches, and writes them first. Returns whether there were any.
    fn write_checkpoints(&mut self, batches: &mut Vec<Arc<Batch>>) -> Result<bool, LogError> {
        let (checkpoints, rest) = overtake::split(batches);
        if checkpoints.is_empty() {
            return Ok(false);
        }
        self.write_to_log(&[Arc::new(Batch::new(batches[0].number, checkpoints))])?;
        *batches = rest;
        Ok(true)
    }

    /// A large write that is bound to fail is not tried, because it would leave the store no space at all.
    fn check_space(&mut self, batches: &[Arc<Batch>]) -> Result<(), LogError> {
        let size = |batch: &Arc<Batch>| batch.prepare(&self.log.deduplicator).draft.size_bytes();
        let bytes: usize = batches.iter().map(size).sum();
        if bytes <= SMALL_WRITE_BYTES_MAX {
            return Ok(());
        }
        let left_bytes = self.log.free_bytes()?.checked_sub(bytes).ok_or(LogError::Full)?;
        let leaves_enough = left_bytes >= self.log.owed_bytes() + bytes;
        self.spares_space |= leaves_enough;
        if self.spares_space && !leaves_enough { Err(LogError::Full) } else { Ok(()) }
    }

    fn write_to_log(&mut self, batches: &[Arc<Batch>]) -> Result<(), LogError> {
        self.check_space(batches)?;
        if let Some(watermark) = &mut self.watermark {
            watermark.lower(batches.iter().flat_map(|batch| &batch.writes));
        }
        self.log.commit(batches)
    }

    fn report_synced(&mut self, batches: &[Arc<Batch>]) {
        if let Some(watermark) = &mut self.watermark {
            watermark.note(batches.iter().flat_map(|batch| &batch.writes));
        }
        self.inbox.push(Input::Synced(batches.last().expect("a commit has a batch").number));
        self.meters.count_sync(self.log.take_written_bytes());
        self.busy_at = Instant::now();
        if batches.iter().flat_map(|batch| &batch.writes).any(has_record) {
            self.recorded_at = self.busy_at;
        }
    }

    fn reclaim(&mut self) -> Result<(), LogError> {
        let groups = self.log.ask_for_checkpoints();
        if !groups.is_empty() {
            self.inbox.push(Input::CheckpointsWanted(groups));
        }
        let is_cramped = self.log.is_cramped();
        if !is_cramped
            && self.room == Room::Plenty
            && self.log.prefetch(SEGMENTS_FREED_PER_SYNC_MAX)
        {
            return Ok(());
        }
        for _ in 0..if is_cramped { self.log.segment_count() } else { SEGMENTS_FREED_PER_SYNC_MAX }
        {
            let freed = self.log.reclaim();
            if !self.survive(freed)? {
                break;
            }
        }
        Ok(())
    }

    /// Shrinks an idle log and adds the end marker. Returns the batch that interrupted this, if
    /// any.
    fn tidy(&mut self) -> Result<Option<Arc<Batch>>, LogError> {
        if self.busy_at.elapsed() < self.idle_after() {
            // Another program may have taken space, and so lowered the budget.
            if self.room != Room::Plenty && self.log.is_mostly_garbage() {
                self.reclaim()?;
            }
            return Ok(None);
        }
        let mut next = None;
        if self.log.is_mostly_garbage() {
            let freed = self.log.shrink(|| {
                next = self.queue.try_recv().ok();
                next.is_none()
            });
            self.survive(freed)?;
        }
        unless_full(self.log.add_end_marker())?;
        self.log.deduplicator.clear();
        self.busy_at = Instant::now();
        // Only one that has found no room waits the whole time again.
        if next.is_none() && self.log.is_mostly_garbage() {
            self.recorded_at = self.busy_at;
        }
        Ok(next)
    }

    fn scrub(&mut self) {
        if let Some((scrubber, copies)) = &mut self.scrubbing
            && let Some(error) = scrubber.advance(&self.log)
        {
            report_damage(copies, &error);
        }
        self.log.pass_obstacle();
    }

    /// Freeing a segment writes nothing if it meets damage. So a node with the only copy runs on, and can be backed up.
    fn survive<T: Default>(&self, freed: Result<T, LogError>) -> Result<T, LogError> {
        match (unless_full(freed), &self.scrubbing) {
            (Err(error @ LogError::Damaged(_)), Some((_, copies))) => {
                report_damage(copies, &error);
                Ok(T::default())
            }
            (outcome, _) => outcome,
        }
    }

    fn measure_room(&mut self) -> Result<(), LogError> {
        self.scrub();
        let room = self.measure_space()?;
        self.report_room(room);
        Ok(())
    }

    fn measure_space(&mut self) -> Result<Room, LogError> {
        self.store_bytes = self.meters.store_bytes();
        self.measured_at = Instant::now();
        let room = self.log.measure_room()?;
        self.report_space();
        Ok(room)
    }

    /// Tells the node of any change that is large enough to matter.
    fn report_space(&mut self) {
        let mut space = self.log.disk_space();
        space.usable_bytes = space.usable_bytes.saturating_add(self.store_bytes);
        let differs = |old: u64, new: u64| old.abs_diff(new) > (old.min(new) / 64).max(1 << 20);
        if self.space.is_none_or(|old| {
            differs(old.free_bytes, space.free_bytes)
                || differs(old.usable_bytes, space.usable_bytes)
        }) {
            self.space = Some(space);
            self.inbox.push(Input::DiskSpace(space));
        }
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

/// Ignores a full disk, for maintenance that can be left until later.
fn unless_full<T: Default>(outcome: Result<T, LogError>) -> Result<T, LogError> {
    match outcome {
        Err(LogError::Full) => Ok(T::default()),
        outcome => outcome,
    }
}

/// The start finds the damage again, sets the data aside, and catches up from the other replicas.
fn restart_if_copied(copies: &CurrentCopies, error: &LogError) {
    if copies.are_elsewhere() {
        tracing::error!(
            event = "log_damaged",
            "this node's log cannot be trusted: {error}. It restarts itself"
        );
        process::restart([]);
    }
}

fn report_damage(copies: &CurrentCopies, error: &LogError) {
    restart_if_copied(copies, error);
    tracing::error!(
        event = "log_damaged",
        "this node's log cannot be trusted: {error}. There is no other copy, and the node may not \
         start again. Take a backup now, and restore it on a sound disk"
    );
}

fn fail(error: &LogError) -> ! {
    process::halt(format_args!(
        "its log has failed: {error}. Check or replace the disk, then start it again, and it will \
         catch up from the other replicas"
    ))
}
