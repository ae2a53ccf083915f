//! The commands that list and retry held launches, and their replies.
//!
//! A retry takes two: the client lists a page of held launches, and then names those that are to go on. For new code, it
//! reads their states in between, and translates them itself. So it knows which can go on before anything changes.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Encoding, Migration, Mismatch, ProgramHash, SavedState};

use super::Command;
use crate::agent::hold::{Hold, NewCode, Release};
use crate::agent::labels::Labels;
use crate::agent::launch::Limits;
use crate::agent::post::Address;
use crate::command::failure_groups::CauseId;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HoldCommand {
    /// `Page`, from a home.
    List { selection: Selection, from: HeldCursor, detail: Detail },
    /// `Retried`, from a home. A launch whose holds have ended since it was listed is left out.
    Retry(Retries),
    /// `State`, from the place of a held machine: its state at its last wait, from this byte on.
    State { launch: LaunchKey, address: Address, from: u64 },
    /// `Tables`, from the place of a held machine. It needs version 14.
    Tables { launch: LaunchKey, address: Address },
    /// `Retried`, from a home. From now on this request retries nothing there, so a late copy of it cannot undo a
    /// later retry. It needs version 14.
    Finish(Selection),
    /// `LabelledPage`, from a home: a list with [`Detail::Reports`]. It needs version 15.
    ListLabelled { selection: Selection, from: HeldCursor },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HoldReply {
    Page(HeldPage),
    /// How many launches the request has retried at this home, in all.
    Retried(u64),
    /// `None` if the machine is no longer held.
    State(Option<HeldState>),
    /// The only tables that the launch may use, if it is restricted. The outer `None` is as for `State`.
    Tables(Option<Option<Vec<Name>>>),
    /// With the labels of each of its launches.
    LabelledPage(HeldPage, Vec<Labels>),
}

/// What a list has of each launch, besides its first held agent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detail {
    None,
    /// The other held agents, and the output.
    Reports,
    /// [`HeldLaunch::values`].
    Values,
}

/// What a launch's ended children have returned. They can be joined at any time.
pub type Values = Vec<(AgentId, Bytes)>;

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
    /// It is an error, which says why, if the launch cannot take new code.
    pub values: Result<Values, String>,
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
    /// See [`NewCode::parcels`]. They come with the last part.
    pub parcels: Vec<Bytes>,
    /// Its next step goes through a block again, with the answers that the old statements got.
    pub replays_a_transaction: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LaunchRetry {
    pub id: Name,
    /// No later hold is ended.
    pub number: u64,
    pub release: Release,
    /// Translated for the new code, if there is any.
    pub values: Values,
}

/// Ends the selected holds of these launches. Any that get new code get the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retries {
    pub selection: Selection,
    pub launches: Vec<LaunchRetry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetryChange {
    pub home: PlaceId,
    pub retries: Retries,
}

impl HoldCommand {
    pub(crate) fn retries(&self) -> Option<&Retries> {
        if let HoldCommand::Retry(retries) = self { Some(retries) } else { None }
    }
}

impl Retries {
    pub(crate) fn program(&self) -> Option<ProgramHash> {
        self.launches.iter().find_map(|launch| launch.release.program())
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.launches
            .iter()
            .map(|it| it.id.len() + it.release.size_bytes() + values_bytes(&it.values))
            .sum()
    }
}

pub(crate) fn values_bytes(values: &Values) -> usize {
    values.iter().map(|(_, value)| value.len()).sum()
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
        self.id.len()
            + self.output.len()
            + reports.sum::<usize>()
            + self.values.as_ref().map_or(0, values_bytes)
    }

    pub fn retry(&self, limits: Limits) -> LaunchRetry {
        let release = Release { limits, code: None };
        LaunchRetry { id: self.id.clone(), number: self.number, release, values: Vec::new() }
    }

    /// A retry with the migration's new program. `state` is the whole state of the launch's one machine.
    pub fn retry_with(
        &self,
        limits: Limits,
        migration: &Migration,
        state: &HeldState,
    ) -> Result<LaunchRetry, Mismatch> {
        if state.replays_a_transaction {
            let reason =
                "it failed inside a transaction that has committed, so it cannot take new code";
            return Err(Mismatch(reason.to_owned()));
        }
        let SavedState { encoding, bytes, .. } = &state.saved;
        let code = NewCode {
            program: migration.new_program(),
            state: match encoding {
                Encoding::Arguments => bytes.clone(),
                Encoding::Task => migration.task(bytes)?,
                _ => migration.image(bytes.clone())?,
            },
            parcels: state
                .parcels
                .iter()
                .map(|it| migration.parcel(it))
                .collect::<Result<_, _>>()?,
        };
        let mut values = self.values.clone().map_err(Mismatch)?;
        for (_, value) in &mut values {
            *value = migration.parcel(value)?;
        }
        Ok(LaunchRetry {
            release: Release { limits, code: Some(code) },
            values,
            ..self.retry(limits)
        })
    }
}
