//! Checks the log's segments on the disk while the node runs.
//!
//! An idle log is read only at a start. Without this, damage could wait there until every replica had some.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use waypoint_engine::disk::read_uncached;

use super::files::BLOCK_BYTES;
use super::frame::{self, Found, Sequence};
use super::{Log, LogError};

const INTERVAL: Duration = Duration::from_secs(10);
const BYTES_PER_INTERVAL: usize = 32 << 20;

pub struct Scrubber {
    directory: PathBuf,
    due: Instant,
    /// The numbers of the segments that this round has yet to check.
    round: Range<u64>,
    /// The newest segment when the last check began. Most of a busy log's are freed before they are that old.
    newest_old: u64,
    /// The reads take a thread of their own, so that no commit waits for them.
    reading: Option<JoinHandle<Vec<(u64, LogError)>>>,
}

/// What a segment must hold.
struct Contents {
    number: u64,
    name: String,
    salt: u64,
    used_bytes: usize,
    frames: Range<Sequence>,
}

impl Scrubber {
    pub fn new(directory: PathBuf) -> Scrubber {
        let due = Instant::now() + INTERVAL;
        Scrubber { directory, due, round: 0..0, newest_old: u64::MAX, reading: None }
    }

    /// Begins a check if one is due. Returns any damage that an earlier one has found.
    pub fn advance<F>(&mut self, log: &Log<F>) -> Option<LogError> {
        if self.reading.is_none() && self.due <= Instant::now() {
            let (directory, segments) = (self.directory.clone(), self.choose(log));
            let check = move |it: Contents| Some((it.number, it.check(&directory).err()?));
            let read = || segments.into_iter().filter_map(check).collect();
            self.reading = thread::Builder::new().name("scrub".to_owned()).spawn(read).ok();
            self.due = Instant::now() + INTERVAL;
        }
        let failures = self.reading.take_if(|it| it.is_finished())?.join().ok()?;
        // A segment that was freed meanwhile may have been deleted or overwritten.
        let is_live = |number: u64| log.segments.iter().any(|it| it.number == number);
        let mut of_live = failures.into_iter().filter(|it| is_live(it.0)).map(|it| it.1);
        of_live.find(|error| matches!(error, LogError::Damaged(_)))
    }

    fn choose<F>(&mut self, log: &Log<F>) -> Vec<Contents> {
        let newest = log.segments.back().map_or(0, |it| it.number);
        let newest_old = std::mem::replace(&mut self.newest_old, newest).min(newest);
        if !log.segments.iter().any(|it| self.round.contains(&it.number)) {
            self.round = 0..newest_old + 1;
        }
        let (mut chosen, mut bytes, mut first) = (Vec::new(), 0, log.next.oldest_needed);
        for it in &log.segments {
            if self.round.contains(&it.number) && bytes < BYTES_PER_INTERVAL {
                let (number, name, salt, used_bytes) =
                    (it.number, it.name.clone(), it.salt, it.used_bytes);
                chosen.push(Contents { number, name, salt, used_bytes, frames: first..it.end });
                (self.round.start, bytes) = (number + 1, bytes + used_bytes);
            }
            first = first.max(it.end);
        }
        chosen
    }
}

impl Contents {
    fn check(&self, directory: &Path) -> Result<(), LogError> {
        let (mut bytes, mut offset, mut next) = (vec![0; self.used_bytes], 0, self.frames.start);
        read_uncached(&directory.join(&self.name), 0, &mut bytes).map_err(LogError::of_reading)?;
        while offset < bytes.len() {
            offset += match frame::find(&bytes[offset..], self.salt) {
                Found::Whole(frame) if frame.header.sequence == next => {
                    next = next.next();
                    frame.size_bytes
                }
                Found::Whole(_) | Found::Broken(_) | Found::Nothing => BLOCK_BYTES,
            };
        }
        if next < self.frames.end { Err(LogError::lacks(next)) } else { Ok(()) }
    }
}
