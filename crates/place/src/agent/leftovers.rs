//! Leftovers: the data of a launch that is in no agent's state and in no report, such as the messages that
//! were never received. If any agent has failed, its home keeps them for `inspect --full`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Encoding, ProgramHash, SavedState, program_named_in};

use crate::common::sizes;
use crate::ids::{AgentId, PlaceId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leftovers {
    pub(crate) items: Vec<Leftover>,
    pub(crate) bytes: usize,
    /// Some were dropped for lack of room.
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leftover {
    pub kind: LeftoverKind,
    /// The agent that a message was for, or that anything else is from.
    pub agent: AgentId,
    pub(crate) encoding: Encoding,
    pub(crate) bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeftoverKind {
    Message,
    Result,
    /// The rest come only from the replicas of a lost place.
    State,
    Output,
}

/// Which part of a lost place some salvaged leftovers are from. A home keeps only the newest of each part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    /// Its mailboxes, and the letters that it had yet to deliver.
    Mail(PlaceId),
    /// The state of an agent that has no report, or that came too late for its report.
    Agent(AgentId),
    /// Output that came too late for the outcome.
    Output,
    /// An outcome that came after its launch was judged, or the leftovers that its copy lacked.
    Outcome,
}

impl Leftover {
    pub(crate) fn parcel(kind: LeftoverKind, agent: AgentId, bytes: Bytes) -> Leftover {
        let encoding =
            if super::sent::is_json(&bytes) { Encoding::Result } else { Encoding::Parcel };
        Leftover { kind, agent, encoding, bytes }
    }

    pub(crate) fn output(agent: AgentId, text: &str) -> Leftover {
        let bytes = Bytes::copy_from_slice(text.as_bytes());
        Leftover { kind: LeftoverKind::Output, agent, encoding: Encoding::Result, bytes }
    }

    pub(crate) fn of_state(agent: AgentId, saved: &SavedState) -> Leftover {
        let kind = match saved.encoding {
            Encoding::Result | Encoding::Parcel => LeftoverKind::Result,
            _ => LeftoverKind::State,
        };
        Leftover { kind, agent, encoding: saved.encoding, bytes: saved.bytes.clone() }
    }

    pub fn state(&self) -> SavedState {
        let program = program_named_in(&self.bytes).unwrap_or_default();
        SavedState { program, encoding: self.encoding, bytes: self.bytes.clone() }
    }
}

impl Leftovers {
    pub fn items(&self) -> &[Leftover] {
        &self.items
    }

    pub(crate) fn size_bytes(&self) -> usize {
        sizes::LEFTOVERS + self.bytes
    }

    /// Whether there is nothing to tell.
    pub(crate) fn is_blank(&self) -> bool {
        self.items.is_empty() && !self.is_partial
    }

    /// All the agents of a launch run the same program.
    pub fn program(&self) -> Option<ProgramHash> {
        self.items.iter().find_map(|item| item.state().needed_program())
    }

    /// Adds one, unless they would then take more than `bytes_max`. A message is empty if it has been
    /// dropped on its way.
    pub(crate) fn push(&mut self, item: Leftover, bytes_max: usize) {
        let bytes = self.bytes + sizes::LEFTOVER + item.bytes.len();
        if item.bytes.is_empty() || bytes > bytes_max {
            self.is_partial |= !item.bytes.is_empty() || item.kind == LeftoverKind::Message;
        } else {
            self.bytes = bytes;
            self.items.push(item);
        }
    }

    /// Some of the bytes that [`Leftovers::decode`] reads, and how many come after them. The others are never
    /// copied.
    pub(crate) fn encode_part(all: &[&Leftovers], from: usize, bytes_max: usize) -> (Bytes, u64) {
        let mut window = Window { from, to: from.saturating_add(bytes_max), ..Window::default() };
        postcard::to_io(all, &mut window).expect("writing to a vector cannot fail");
        (window.kept.into(), window.written.saturating_sub(window.to) as u64)
    }

    /// Also gives how many of the first items are confirmed. Only the replica of a lost place had the others, and its last
    /// steps may never have been committed.
    pub fn decode(bytes: &[u8]) -> Option<(Leftovers, usize)> {
        let all: Vec<Leftovers> = postcard::from_bytes(bytes).ok()?;
        let is_partial = all.iter().any(|each| each.is_partial);
        // An earlier release leaves out the outcome's own if there are none.
        let is_own =
            |it: &&Leftover| matches!(it.kind, LeftoverKind::Message | LeftoverKind::Result);
        let confirmed = all.first().map_or(0, |it| it.items.iter().take_while(is_own).count());
        let all = all.into_iter().flat_map(|each| each.items).collect();
        Some((Leftovers { is_partial, ..all }, confirmed))
    }
}

impl FromIterator<Leftover> for Leftovers {
    fn from_iter<T: IntoIterator<Item = Leftover>>(items: T) -> Leftovers {
        let mut all = Leftovers::default();
        items.into_iter().for_each(|item| all.push(item, usize::MAX));
        all
    }
}

/// Keeps one range of the bytes that are written to it.
#[derive(Default)]
struct Window {
    from: usize,
    to: usize,
    written: usize,
    kept: Vec<u8>,
}

impl std::io::Write for Window {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let index = |at: usize| at.saturating_sub(self.written).min(bytes.len());
        self.kept.extend_from_slice(&bytes[index(self.from)..index(self.to)]);
        self.written += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
