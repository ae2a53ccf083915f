//! The commands that list and retry held launches, and their replies.
//!
//! A retry takes two: the client lists a page of held launches, and then names those that are to go on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::SavedState;

use super::Command;
use crate::agent::hold::{Hold, Release};
use crate::agent::launch::Limits;
use crate::agent::post::Address;
use crate::home::failure_groups::CauseId;
use crate::ids::{LaunchKey, Name, PlaceId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HoldCommand {
    /// `Page`, from a home. Without `in_full`, each launch has no output, and only its first held agent.
    List { selection: Selection, from: HeldCursor, in_full: bool },
    /// `Retried`, from a home. A launch whose holds have ended since it was listed is left out.
    Retry { selection: Selection, launches: Vec<LaunchRetry> },
    /// `State`, from the place of a held machine: its state at its last wait, from this byte on.
    State { launch: LaunchKey, address: Address, from: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HoldReply {
    Page(HeldPage),
    /// How many launches the request has retried at this home, in all.
    Retried(u64),
    /// `None` if the machine is no longer held.
    State(Option<HeldState>),
}

/// Some of a batch's holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    pub batch: Name,
    pub id: Option<Name>,
    /// The type of the error.
    pub error: Option<String>,
    /// A number that names one retry. The launches that it has retried already are left out.
    pub request: Option<u64>,
}

/// A position among a home's held launches.
pub type HeldCursor = (CauseId, Name);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldPage {
    pub launches: Vec<HeldLaunch>,
    pub next: Option<HeldCursor>,
    /// See [`Results::released`](super::Results::released).
    pub released: u64,
    /// How many launches the selection's request has retried at this home.
    pub retried: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldLaunch {
    pub id: Name,
    /// That of its newest hold.
    pub number: u64,
    pub limits: Limits,
    /// See [`Hold::has_crossed_a_wait`], which holds for some agent.
    pub has_crossed_a_wait: bool,
    /// `main` comes first, and the others in the order in which they were held.
    pub agents: Vec<HeldAgent>,
    pub output: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldAgent {
    pub address: Address,
    pub hold: Arc<Hold>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldState {
    pub saved: SavedState,
    /// How many of the state's bytes come after these.
    pub bytes_left: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LaunchRetry {
    pub id: Name,
    /// No later hold is ended.
    pub number: u64,
    pub release: Release,
}

/// At a home: ends the selected holds of these launches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetryChange {
    pub home: PlaceId,
    pub selection: Selection,
    pub launches: Vec<LaunchRetry>,
}

impl From<HoldCommand> for Command {
    fn from(command: HoldCommand) -> Command {
        Command::Hold(Box::new(command))
    }
}

impl Selection {
    pub fn key(&self, id: &Name) -> LaunchKey {
        LaunchKey { batch: self.batch.clone(), id: id.clone() }
    }

    pub(crate) fn has_error(&self, kind: &str) -> bool {
        self.error.as_ref().is_none_or(|error| error == kind)
    }
}

impl From<LaunchKey> for Selection {
    fn from(LaunchKey { batch, id }: LaunchKey) -> Selection {
        Selection { batch, id: Some(id), ..Selection::default() }
    }
}

impl HeldLaunch {
    pub fn size_bytes(&self) -> usize {
        let reports = self.agents.iter().map(|agent| agent.hold.report.size_bytes());
        self.id.len() + self.output.len() + reports.sum::<usize>()
    }
}
