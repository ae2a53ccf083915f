//! Records, which are the entries of a place's Raft log. A record is a list of changes, which are
//! applied in order and atomically.
//!
//! When an agent passes through a place, the place commits one record with the verdict on the arrival,
//! the writes that the agent made, and the agent's state when it asked to leave. The agent's image is
//! therefore stored only once per visit. If a large agent waits at a place more than once, it is stored
//! whole the first time, and as a [`ResidentDelta`] after that.

mod backup;
mod outside;
pub mod readings;
pub mod stored;

pub use backup::{BackupChange, CutStage};
pub use outside::OutsideChange;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, Encoding, ProgramHash};

use crate::agent::cancellation::Cancellation;
use crate::agent::launch::{ClaimedLaunch, KnownLaunch, NewLaunch};
use crate::agent::resident::{Form, Resident, Wait};
use crate::command::{Document, LossRecoveryOrder, Once, Salvaged};
use crate::common::delta::Delta;
use crate::handoff::letter::Letter;
use crate::handoff::outcome_copies::CopyChange;
use crate::home::{CreditDecision, Verdict};
use crate::ids::{
    AgentId, Era, LaunchKey, Name, PlaceId, ResidentId, Sequence, SessionId, Stamp, Timestamp,
};
use crate::launchers::Launcher;
use crate::store::writes::Writes;

/// One change to a place's state. Most changes are small, and each is moved in memory many times, so
/// large contents are boxed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// The records from this one on are of this version. It stays the first variant in every version.
    Version(u8),
    /// The place's steady clock has reached this time.
    Clock(Timestamp),
    /// The time of day is now this far ahead of the steady clock.
    WallOffset {
        micros: i64,
    },
    Anchor(Option<Anchor>),
    /// Ends the next few waits that are overdue. See `state/rouse.rs`.
    Rouse,

    // The outcome of a step.
    Writes(Arc<Writes>),
    /// Stores a resident. If the resident waits for a hop, this change is its departure, and the agent
    /// is in doubt from here on.
    Put {
        id: ResidentId,
        /// A leader's two states share it.
        resident: Arc<Resident>,
    },
    /// A `Put` that replaces a resident, stored as the differences from the earlier one.
    PutDelta {
        id: ResidentId,
        resident_delta: Box<ResidentDelta>,
    },
    Remove {
        id: ResidentId,
    },
    /// Keeps the whole state of one of this resident's agents, which has failed. See `state/left.rs`.
    KeepState {
        id: ResidentId,
        state: Box<StateDelta>,
    },
    /// Sends a letter. If it is a step's posts and this place is their home, they are read at once.
    Mail {
        to: PlaceId,
        letter: Box<Letter>,
    },

    // Channels.
    /// The verdict on an offer that came to `at`: this place, or one that it answers for.
    Decide {
        at: PlaceId,
        from: PlaceId,
        sequence: Sequence,
        floor: Sequence,
        verdict: Verdict,
    },
    /// Acts on a letter that has been accepted.
    Read {
        at: PlaceId,
        from: PlaceId,
        letter: Box<Letter>,
    },
    /// The verdict on an offer that went out.
    Settle {
        to: PlaceId,
        sequence: Sequence,
        verdict: Verdict,
    },

    // Launches.
    /// At a registrar: takes the launch's id, and offers the launch to its home.
    Claim {
        registrar: PlaceId,
        launch: NewLaunch,
    },
    /// Chooses the place that keeps copies of claims from now on, and sends it those that are owed.
    ChooseWitness(Option<PlaceId>),
    Salvage {
        registrar: PlaceId,
        launches: Vec<KnownLaunch>,
    },
    SalvageOutcomes {
        home: PlaceId,
        salvaged: Box<Salvaged>,
    },
    /// At a home: records the launch, which then waits for room to start.
    Launch(Box<ClaimedLaunch>),
    /// The launch at this position in the queue takes its first step, in the changes that follow.
    Start(u64),
    /// At a home: gives a large result to the next agent at the place `to` that has joined its agent.
    AnswerJoin {
        home: PlaceId,
        launch: Box<LaunchKey>,
        to: PlaceId,
    },
    Cancel {
        home: PlaceId,
        launch: LaunchKey,
        reason: Cancellation,
    },
    CancelBatch(Name, Cancellation),
    /// Also removes the holds that are over by `now`.
    HoldLaunches {
        batch: Name,
        holder: u64,
        now: Timestamp,
        until: Timestamp,
    },
    Forget(Name),
    /// Sends the current cancellations to these places.
    Announce(Vec<PlaceId>),
    /// Sends the names of closed batches to these places, which have been added.
    TellAddedPlaces(Vec<PlaceId>),
    StopSleeper {
        id: ResidentId,
        cancellation: Cancellation,
    },

    // Retiring, and losing a place.
    Retire(Lifecycle),
    HandOver,
    /// At a successor: takes over what a place has handed over, or else discards it.
    EndHandover {
        from: PlaceId,
        is_taken_over: bool,
    },
    /// Names every place that has ever been lost.
    Fence(Vec<(PlaceId, Era)>),
    LossRecovery(LossRecoveryOrder),
    /// The place has found that it lost committed data, and stops serving.
    Halt,

    // Operators and outside clients.
    SetCapacity {
        capacity: u64,
        session: SessionId,
    },
    CreateTable(Name),
    Publish(Document),
    OpenSession,
    /// The answers to a client's write, for when it is sent again.
    Remember {
        once: Once,
        answers: Vec<Answer>,
    },
    /// At a home: what becomes of a launch's machines that wait for credit.
    Credit {
        home: PlaceId,
        launch: Box<LaunchKey>,
        decision: CreditDecision,
    },
    /// Raises the place's stamp to that of an offer.
    Stamp(Stamp),
    /// Swaps a resident out until there is so much memory, or else in. See `state/swap.rs`.
    Swap {
        id: ResidentId,
        needed_bytes: Option<u64>,
    },
    Backup(BackupChange),
    /// About the second copies of outcomes.
    Outcomes(Box<CopyChange>),
    /// Facts about launchers, each with its batch.
    Launchers(Vec<(Name, Launcher)>),
    /// The place once issued the numbers before `next`, and has lost its record of that. Only ca691e6b wrote this.
    Skip {
        to: PlaceId,
        next: Sequence,
    },
    Send {
        home: PlaceId,
        message: Box<crate::agent::sent::OwnerMessage>,
    },
    Outside(Box<OutsideChange>),
    Retry(Box<crate::command::hold::RetryChange>),
    /// With all its rows.
    DropTable(Name),
    /// So many places have retired. See `state/audit.rs`. It needs format 14.
    NoteRetirements(u32),
    /// At a home: makes the outcome of a launch that has ended. It needs version 14. See `state/due.rs`.
    EndLaunch {
        home: PlaceId,
        launch: Box<LaunchKey>,
    },
    /// It needs format 15.
    Schedule(Box<crate::schedules::ScheduleChange>),
    /// Like `Retry`, for `retry --ask-again`. It needs format 15.
    AskAgain(Box<crate::command::hold::RetryChange>),
    /// At a registry: a launch of the batch is about to be claimed for this home. It needs format 15.
    NoteHome {
        batch: Name,
        home: PlaceId,
    },
    /// Sends these places the names by letter. It needs format 15. See `state/registry.rs`.
    PassClosed {
        closed: Box<crate::command::ClosedBatches>,
        places: Vec<PlaceId>,
    },
    /// Adds these launches to the list that `Announce` sends, and brings it up to date. It needs format 16.
    Relist(Vec<LaunchKey>),
    /// Goes on with a loss recovery's walk, as far as this much memory allows. It needs format 16.
    Walk {
        bytes_max: u64,
    },
    /// Another home has taken this message, which has no value here. It needs format 16.
    Receipt(Box<crate::agent::sent::OwnerMessage>),
    /// Does nothing, but makes a record that loads much as heavy as that deserves (`leader/load.rs`). It needs format 16.
    Ballast(Bytes),

    /// Does nothing. It stays last, so that it changes no other variant's number.
    #[cfg(feature = "trial-version")]
    Trial,
}

/// How a leader finds the steady clock if no replica knows it. See `leader/clock.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Anchor {
    /// The clock is this far ahead of the uptime of this boot.
    Uptime { boot: u64, offset_micros: i64 },
    /// Only for the waits that version 10 stored, until their place next has a leader.
    TimeOfDay,
}

impl Change {
    /// The programs that a replica must have before it stores this change.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let (program, letter) = match self {
            Change::Put { resident, .. } => (Some(resident.terms.program), None),
            Change::Claim { launch, .. } => (Some(launch.terms.program), None),
            Change::Launch(claimed) => (Some(claimed.launch.terms.program), None),
            Change::Mail { letter, .. } | Change::Read { letter, .. } => (None, Some(&**letter)),
            Change::Retry(change) | Change::AskAgain(change) => (change.retries.program(), None),
            Change::SalvageOutcomes { salvaged, .. } => (salvaged.program, None),
            Change::Backup(BackupChange::Load(load)) => (load.program(), None),
            _ => (None, None),
        };
        let schedule = if let Change::Schedule(change) = self { change.stored() } else { None };
        let of_schedule = schedule.into_iter().flat_map(|it| it.programs.iter().copied());
        program.into_iter().chain(letter.into_iter().flat_map(Letter::programs)).chain(of_schedule)
    }

    /// Roughly what it adds to a record.
    pub fn size_bytes(&self) -> usize {
        const CHANGE_BYTES: usize = 32;
        let contents = match self {
            Change::Writes(writes) => return CHANGE_BYTES * writes.count() + writes.size_bytes(),
            Change::Put { resident, .. } => resident.size_bytes(),
            Change::PutDelta { resident_delta, .. } => resident_delta.size_bytes(),
            Change::KeepState { state, .. } => state.bytes.size_bytes(),
            Change::Mail { letter, .. } | Change::Read { letter, .. } => letter.size_bytes(),
            Change::Outside(change) => change.size_bytes(),
            Change::Ballast(bytes) => bytes.len(),
            Change::Send { message, .. } => message.json.len(),
            Change::Claim { launch, .. } => launch.size_bytes(),
            Change::Launch(claimed) => claimed.launch.size_bytes(),
            Change::Retry(change) | Change::AskAgain(change) => change.retries.size_bytes(),
            Change::SalvageOutcomes { salvaged, .. } => salvaged.size_bytes(),
            Change::Salvage { launches, .. } => KnownLaunch::size_bytes(launches),
            Change::Backup(BackupChange::Load(load)) => load.size_bytes(),
            Change::Schedule(change) => change.stored().map_or(0, |it| it.size_bytes()),
            Change::Launchers(all) => all.iter().map(|(batch, it)| it.size_bytes(batch)).sum(),
            _ => 0,
        };
        CHANGE_BYTES + contents
    }
}

/// A failed agent's whole state, given by how it differs from what its resident has stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StateDelta {
    pub agent: AgentId,
    pub encoding: Encoding,
    pub bytes: Delta,
}

/// How far a place has got with retiring. `state/retire.rs` describes the stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifecycle {
    #[default]
    Open,
    /// The place has declined every attempt to freeze it up to this number, so a late copy of one of
    /// those commands changes nothing.
    Closed {
        declined: u64,
    },
    Frozen {
        successor: PlaceId,
        attempt: u64,
    },
    HandedOver {
        successor: PlaceId,
        attempt: u64,
    },
}

impl Lifecycle {
    pub fn is_frozen(self) -> bool {
        matches!(self, Lifecycle::Frozen { .. } | Lifecycle::HandedOver { .. })
    }
}

/// An image that is smaller than this is not worth storing as a delta.
const DELTA_BYTES_MIN: usize = 2 << 10;

/// A resident whose images are given by how they differ from the one that it had before its step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResidentDelta {
    /// The resident without its images.
    resident: Resident,
    image: Delta,
    traveller: Option<Delta>,
}

impl ResidentDelta {
    pub fn between(earlier: &Resident, resident: &Resident) -> Option<ResidentDelta> {
        let old = Some(earlier.form.bytes()).filter(|old| old.len() >= DELTA_BYTES_MIN)?;
        let mut resident = resident.clone();
        let Form::Image(image) = &mut resident.form else { return None };
        let image = Delta::between(old, &std::mem::take(image));
        let traveller = match &mut resident.wait {
            Wait::Hop { traveller, .. } => traveller.take(),
            _ => None,
        };
        let traveller = traveller.map(|image: Bytes| Delta::between(old, &image));
        Some(ResidentDelta { resident, image, traveller })
    }

    pub fn apply(self, earlier: &Resident) -> Resident {
        let (old, mut resident) = (earlier.form.bytes(), self.resident);
        // A step never changes a resident's terms, and the earlier ones name code that the replica is known to
        // have.
        resident.terms = earlier.terms.clone();
        let apply_delta =
            |delta: Delta| if earlier.is_hollow() { Bytes::new() } else { delta.apply(old) };
        resident.form = Form::Image(apply_delta(self.image));
        if let Wait::Hop { traveller, .. } = &mut resident.wait {
            *traveller = self.traveller.map(apply_delta);
        }
        resident
    }

    fn size_bytes(&self) -> usize {
        let traveller = self.traveller.as_ref().map_or(0, Delta::size_bytes);
        self.resident.size_bytes() + self.image.size_bytes() + traveller
    }
}
