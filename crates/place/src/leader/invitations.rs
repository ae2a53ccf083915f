//! Which sources may send their large cargoes now.
//!
//! A node holds a packet in memory while it arrives, and counts it only once it is whole. So if hundreds of sources
//! were asked for their cargoes at once, as after an outage of a busy place, the parts would fill the node. Instead
//! they take *turns*. The probes of a source that has none are answered when its turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::common::directory::Directory;
use crate::handoff::message::Message;
use crate::host::Output;
use crate::ids::{Moment, PlaceId, Sequence};

/// A smaller cargo needs no turn.
const LARGE_BYTES_MIN: usize = 128 << 10;
/// With more places than this, so many can send at once that no large cargo may go without a probe.
const UNINVITED_PLACES_MAX: usize = 48;
/// No further turn begins while this much may be arriving.
const ARRIVING_BYTES_MAX: usize = 64 << 20;
/// A source's cargoes arrive a packet at a time, which has at most this much beside the largest.
const PACKET_BYTES: usize = 2 << 20;
/// A source that is dead, or has a slow link, holds the others up for this long at most.
const TURN_LASTS: Duration = Duration::from_secs(2);

/// Whether a source must probe first, so that the cargo waits for a turn.
pub fn needs_turn(directory: &Directory, cargo_bytes: usize) -> bool {
    cargo_bytes >= LARGE_BYTES_MIN && directory.places().len() > UNINVITED_PLACES_MAX
}

#[derive(Default)]
pub struct Invitations {
    turns: BTreeMap<PlaceId, Turn>,
    /// The answers that each source without a turn is owed, each with the size of its cargo.
    owed: BTreeMap<PlaceId, BTreeMap<Sequence, (Message, usize)>>,
    /// The keys of `owed`, in the order of their turns.
    queue: VecDeque<PlaceId>,
}

#[derive(Default)]
struct Turn {
    awaited: BTreeSet<Sequence>,
    total_bytes: usize,
    largest_bytes: usize,
    until: Moment,
}

impl Turn {
    fn invite(&mut self, want: Message, cargo_bytes: usize) -> Output {
        if self.awaited.insert(want.sequence) {
            self.total_bytes = self.total_bytes.saturating_add(cargo_bytes);
            self.largest_bytes = self.largest_bytes.max(cargo_bytes);
        }
        Output::Send { message: want, is_retry: false }
    }

    fn arriving_bytes(&self) -> usize {
        self.total_bytes.min(self.largest_bytes.min(ARRIVING_BYTES_MAX) + PACKET_BYTES)
    }
}

impl Invitations {
    /// Sends `want`, the answer to a probe, now or in its source's turn.
    pub fn invite(
        &mut self,
        (now, slowdown): (Moment, u32),
        want: Message,
        cargo_bytes: usize,
        outputs: &mut VecDeque<Output>,
    ) {
        let source = want.to;
        if cargo_bytes < LARGE_BYTES_MIN {
            return outputs.push_back(Output::Send { message: want, is_retry: false });
        }
        // A further cargo queues like any other, or a busy source would always have a turn.
        if let Some(turn) = self.turns.get_mut(&source)
            && turn.awaited.contains(&want.sequence)
        {
            return outputs.push_back(turn.invite(want, cargo_bytes));
        }
        if !self.owed.contains_key(&source) {
            self.queue.push_back(source);
        }
        self.owed.entry(source).or_default().insert(want.sequence, (want, cargo_bytes));
        self.advance((now, slowdown), outputs);
    }

    pub fn note_arrival(&mut self, source: PlaceId, sequence: Sequence) {
        if let Some(turn) = self.turns.get_mut(&source)
            && turn.awaited.remove(&sequence)
            && turn.awaited.is_empty()
        {
            self.turns.remove(&source);
        }
    }

    /// Begins the turns for which there is room.
    pub fn advance(&mut self, (now, slowdown): (Moment, u32), outputs: &mut VecDeque<Output>) {
        if self.queue.is_empty() {
            return;
        }
        self.turns.retain(|_, turn| now < turn.until);
        while self.has_room()
            && let Some(source) = self.queue.pop_front()
        {
            let turn = self.turns.entry(source).or_default();
            turn.until = now + TURN_LASTS * slowdown;
            let owed = self.owed.remove(&source).into_iter().flat_map(BTreeMap::into_values);
            outputs.extend(owed.map(|(want, cargo_bytes)| turn.invite(want, cargo_bytes)));
        }
    }

    fn has_room(&self) -> bool {
        self.turns.values().map(Turn::arriving_bytes).sum::<usize>() < ARRIVING_BYTES_MAX
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        self.queue.front()?;
        if self.has_room() { Some(now) } else { self.turns.values().map(|it| it.until).min() }
    }
}
