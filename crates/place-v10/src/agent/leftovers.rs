//! Leftovers: the data of a launch that is in no agent's state and in no report, such as the messages that
//! were never received. If any agent has failed, its home keeps them for `inspect --full`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Encoding, ProgramHash, SavedState, program_named_in};

use crate::sizes;
use waypoint_primitives::ids::{AgentId, PlaceId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leftovers {
    pub items: Vec<Leftover>,
    pub bytes: usize,
    /// Some were dropped for lack of room.
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leftover {
    pub kind: LeftoverKind,
    /// The agent that a message was for, or that anything else is from.
    pub agent: AgentId,
    pub encoding: Encoding,
    pub bytes: Bytes,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    /// Its mailboxes, and the letters that it had yet to deliver.
    Mail(PlaceId),
    /// An agent that has no report, because nobody else knew of it.
    Agent(AgentId),
    /// Output that came too late for the outcome.
    Output,
    /// An outcome that seems to have come about after its launch was reported as lost.
    Outcome,
}

impl Leftover {
    pub fn parcel(kind: LeftoverKind, agent: AgentId, bytes: Bytes) -> Leftover {
        Leftover { kind, agent, encoding: Encoding::Parcel, bytes }
    }

    pub fn output(agent: AgentId, text: &str) -> Leftover {
        let bytes = Bytes::copy_from_slice(text.as_bytes());
        Leftover { kind: LeftoverKind::Output, agent, encoding: Encoding::Result, bytes }
    }

    pub fn of_state(agent: AgentId, saved: &SavedState) -> Leftover {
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

    pub fn size_bytes(&self) -> usize {
        sizes::LEFTOVERS + self.bytes
    }

    /// Whether there is nothing to tell.
    pub fn is_blank(&self) -> bool {
        self.items.is_empty() && !self.is_partial
    }

    /// All the agents of a launch run the same program.
    pub fn program(&self) -> Option<ProgramHash> {
        self.items.iter().find_map(|item| item.state().needed_program())
    }

    /// Adds one, unless they would then take more than `bytes_max`. A message is empty if it has been
    /// dropped on its way.
    pub fn push(&mut self, item: Leftover, bytes_max: usize) {
        let bytes = self.bytes + sizes::LEFTOVER + item.bytes.len();
        if item.bytes.is_empty() || bytes > bytes_max {
            self.is_partial |= !item.bytes.is_empty() || item.kind == LeftoverKind::Message;
        } else {
            self.bytes = bytes;
            self.items.push(item);
        }
    }
}

impl FromIterator<Leftover> for Leftovers {
    fn from_iter<T: IntoIterator<Item = Leftover>>(items: T) -> Leftovers {
        let mut all = Leftovers::default();
        items.into_iter().for_each(|item| all.push(item, usize::MAX));
        all
    }
}
