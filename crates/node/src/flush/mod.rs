//! Flushes, which move what the replicas have applied from memory and the log into the host's store.
//!
//! The log is the only write-ahead log. A *flush* writes the changes of many replicas to the store at once,
//! because it costs several syncs however small it is. Each replica then writes a small record to the log, which
//! names its place in the store and drops the entries that are in there.
//!
//! ```text
//! replicas ── parts ──► Flusher ── one flush ──► store
//!     │◄───────────────── new bases ───────────────┘
//!     └── generation and position ──► log
//! ```
//!
//! So after a crash the store may be ahead of the log's record, but never behind it, and never ahead of the
//! log's last entry. Anything else is damage (`node/open_store.rs`). The log alone says which generation of a group is in
//! use. Any other, but for a snapshot's remnant, is *forgotten*, once the log's word is synced, and the store then deletes its keys.

mod job;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use waypoint_place::Moment;

pub use self::job::{Content, Flush, FlushDone, Flushed, Outcome, Part};
pub use crate::disk::store::{
    DiskFull, Generation, MemoryStore, Opened, Space, SpaceSetter, Store,
};
use crate::disk::{GroupId, Stored};

/// How long a part waits for those of the other replicas that are due at the same moment.
const GATHERING_TIME: Duration = Duration::from_millis(15);
/// A rest is this many times as long as the flush before it.
const REST_PER_FLUSH: u32 = 4;
const REST_MAX: Duration = Duration::from_secs(2);
/// How long to wait after the disk has had no room for a flush.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Gathers parts into flushes, of which one is under way at a time. Parts are stored in the order they came.
#[derive(Default)]
pub struct Flusher {
    /// A space without content is to be forgotten.
    waiting: VecDeque<(Space, Option<Content>)>,
    due: Moment,
    is_flushing: bool,
    began_at: Moment,
    rests_until: Moment,
    /// The spaces that may have keys, and that nobody has given up.
    spaces: BTreeSet<Space>,
    last_generations: BTreeMap<GroupId, Generation>,
    /// What was being received when the node stopped, until its replica takes it over.
    remnants: BTreeMap<GroupId, Generation>,
}

impl Flusher {
    pub fn recover(stored: &Stored, now: Moment) -> Flusher {
        let mut flusher = Flusher::default();
        stored.spaces.iter().for_each(|space| flusher.note(*space));
        for space @ Space { group, generation } in stored.spaces.iter().copied() {
            let is_last = generation == flusher.last_generation(group);
            match stored.groups.get(&group).map(|it| it.generation()) {
                Some(in_use) if in_use == Some(generation) => {}
                Some(in_use) if in_use < Some(generation) && is_last => {
                    flusher.remnants.insert(group, generation);
                }
                _ => {
                    flusher.give_up(space);
                    flusher.forget(now, space);
                }
            }
        }
        flusher
    }

    pub fn take_remnant(&mut self, group: GroupId) -> Option<Generation> {
        self.remnants
            .remove(&group)
            .filter(|&generation| self.spaces.contains(&Space { group, generation }))
    }

    fn note(&mut self, space: Space) {
        let last = self.last_generations.entry(space.group).or_default();
        *last = space.generation.max(*last);
        self.spaces.insert(space);
    }

    /// A new replica of the group must take later generations than this.
    pub fn last_generation(&self, group: GroupId) -> Generation {
        self.last_generations.get(&group).copied().unwrap_or_default()
    }

    pub fn spaces_of(&self, group: GroupId) -> Vec<Space> {
        self.spaces.iter().copied().filter(|space| space.group == group).collect()
    }

    pub fn add(&mut self, now: Moment, group: GroupId, Part { generation, content }: Part) {
        self.note(Space { group, generation });
        self.enqueue(now, Space { group, generation }, Some(content));
    }

    /// Returns whether the space has yet to be forgotten, which is then up to the caller.
    pub fn give_up(&mut self, space: Space) -> bool {
        self.spaces.remove(&space)
    }

    /// The synced log must no longer name the space.
    pub fn forget(&mut self, now: Moment, space: Space) {
        self.enqueue(now, space, None);
    }

    fn enqueue(&mut self, now: Moment, space: Space, content: Option<Content>) {
        if self.waiting.is_empty() {
            self.due = now + GATHERING_TIME;
        }
        self.waiting.push_back((space, content));
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        (!self.is_flushing && !self.waiting.is_empty()).then_some(self.due.max(self.rests_until))
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting.iter().flat_map(|(_, content)| content).map(Content::size_bytes).sum()
    }

    /// Begins a flush if one is due. It has at most about `bytes_max`, unless one part is larger.
    pub fn poll_flush(&mut self, now: Moment, bytes_max: usize, live_bytes: u64) -> Option<Flush> {
        self.next_deadline().filter(|due| *due <= now)?;
        let mut bytes = 0;
        let fitting = self.waiting.iter().take_while(|(_, content)| {
            bytes += content.as_ref().map_or(0, Content::size_bytes);
            bytes <= bytes_max
        });
        let count = fitting.count().max(1);
        (self.is_flushing, self.began_at) = (true, now);
        Some(Flush { parts: self.waiting.drain(..count).collect(), live_bytes })
    }

    /// Leaves the disk to the log for a while. Call it as a flush ends.
    pub fn rest(&mut self, now: Moment) {
        self.rests_until = now + (now.since(self.began_at) * REST_PER_FLUSH).min(REST_MAX);
    }

    pub fn end_rest(&mut self) {
        self.rests_until = Moment::default();
    }

    /// Returns the answers for the replicas.
    pub fn handle_done(&mut self, now: Moment, done: FlushDone) -> Vec<(GroupId, Flushed)> {
        assert!(std::mem::take(&mut self.is_flushing), "the host has made up a flush");
        let mut answers = Vec::new();
        for (space @ Space { group, generation }, outcome) in done.0 {
            match outcome {
                Some(outcome) => answers.push((group, Flushed { generation, outcome })),
                None => self.forget(now + RETRY_INTERVAL, space),
            }
        }
        answers
    }
}
