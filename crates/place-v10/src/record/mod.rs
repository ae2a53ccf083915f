//! Records, which are the entries of a place's Raft log. A record is a list of changes, which are
//! applied in order and atomically.

pub mod stored;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, Encoding, ProgramHash};

use crate::agent::cancellation::Cancellation;
use crate::agent::launch::{ClaimedLaunch, KnownLaunch, NewLaunch};
use crate::agent::resident::{Form, Resident, Wait};
use crate::command::{Document, Lease, LossRecoveryOrder, Once, Salvaged};
use crate::home::Verdict;
use crate::letter::Letter;
use crate::tables::Write;
use waypoint_primitives::delta::Delta;
use waypoint_primitives::ids::{
    AgentId, Era, LaunchKey, Name, PlaceId, ResidentId, Sequence, SessionId, Timestamp,
};

/// One change to a place's state. Most changes are small, and each is moved in memory many times, so
/// large contents are boxed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// The place's steady clock has reached this time. All alarms that are due by then fire.
    Clock(Timestamp),
    /// The time of day is now this far ahead of the steady clock.
    WallOffset {
        micros: i64,
    },
    /// In the boot with this id, the steady clock is this far ahead of the host's uptime.
    UptimeOffset(Option<(u64, i64)>),

    // The outcome of a step.
    Write(Write),
    /// Stores a resident. If the resident waits for a hop, this change is its departure, and the agent
    /// is in doubt from here on.
    Put {
        id: ResidentId,
        resident: Box<Resident>,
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
    },
    CancelBatch(Name),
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
    WriteLease {
        batch: Name,
        lease: Lease,
    },
    OpenSession,
    /// The answers to a client's write, for when it is sent again.
    Remember {
        once: Once,
        answers: Vec<Answer>,
    },
}

impl Change {
    /// The programs that a replica must have before it stores this change.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let (program, letter) = match self {
            Change::Put { resident, .. } => (Some(resident.terms.program), None),
            Change::Claim { launch, .. } => (Some(launch.terms.program), None),
            Change::Launch(claimed) => (Some(claimed.launch.terms.program), None),
            Change::Mail { letter, .. } | Change::Read { letter, .. } => (None, Some(&**letter)),
            Change::SalvageOutcomes { salvaged, .. } => (salvaged.program, None),
            _ => (None, None),
        };
        program.into_iter().chain(letter.into_iter().flat_map(Letter::programs))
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

/// A resident whose images are given by how they differ from the one that it had before its step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResidentDelta {
    /// The resident without its images.
    resident: Resident,
    image: Delta,
    traveller: Option<Delta>,
}

impl ResidentDelta {
    pub fn apply(self, earlier: &Resident) -> Resident {
        let (old, mut resident) = (earlier.form.bytes(), self.resident);
        // A resident's terms never change, and the earlier ones name code that the replica is known to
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
}
