//! An agent between steps, as a place stores it and as it travels.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waypoint_machine::Answer;

use crate::agent::cancellation::Cancellation;
use crate::agent::launch::Terms;
use crate::sizes;
use waypoint_primitives::ids::{AgentId, LaunchKey, PlaceId, ResidentId, Timestamp};
use waypoint_primitives::trail::Trail;

/// One machine at a place, with what the runtime knows about the agents in it. A machine usually holds
/// one agent. It holds more while an agent that was called through `agent(f)` has not left its caller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resident {
    pub terms: Arc<Terms>,
    /// One boundary for each agent, outermost first. A stored resident always has at least one.
    pub boundaries: SmallVec<[Boundary; 1]>,
    /// How many letters this machine has sent to its launch's home.
    pub letters_sent: u64,
    /// The machine's last reading of `now()`, plus the time that it has slept since. See
    /// `step/clock.rs`.
    pub last_reading: Option<Timestamp>,
    /// How far the machine's own steady clock is ahead of this place's. Only a hop changes that.
    pub steady_lead_micros: i64,
    pub form: Form,
    pub wait: Wait,
    /// When the wait began, by the steady clock. It is set when the resident is stored, so that a hop's
    /// record need not carry it. This field and `refusals` are for display only.
    pub since: Option<Timestamp>,
    pub refusals: Option<Box<Refusals>>,
}

/// A series of consecutive hops that were refused as full, with at most one sleep after each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refusals {
    /// The place that refused the latest hop.
    pub by: PlaceId,
    pub count: u64,
    pub since: Option<Timestamp>,
    pub has_slept: bool,
    pub backoff: Backoff,
}

/// Where in its program an agent has slept after its refusals, as a fingerprint of its call stack.
/// After one sleep, the agent may have given up on the hop. A second sleep at the same call shows a
/// retry loop, whether that is `travel` or a hand-written one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Backoff {
    None,
    Once { calls: u64 },
    Again { calls: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boundary {
    pub agent: AgentId,
    pub is_server: bool,
    pub hops: u64,
    pub trail: Trail,
    pub children: u64,
    /// Messages that the mailbox has handed over ahead of need.
    pub inbox: VecDeque<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Form {
    /// The agent has not started. It will call `main` with this JSON array.
    Arguments(Bytes),
    /// The agent has not started. It will run what `spawn` or `ref` captured.
    Task(Bytes),
    Image(Bytes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wait {
    /// The wait is over, and the machine can take its next step.
    Over(Wakeup),
    /// The hop is in doubt. If the agent leaves a caller behind, `traveller` is the image of the part
    /// that leaves.
    Hop {
        to: PlaceId,
        traveller: Option<Bytes>,
    },
    Sleep {
        until: Timestamp,
    },
    /// The machine waits for exactly one letter from its launch's home.
    Home {
        home: PlaceId,
    },
    /// The machine waits for exactly one letter from the place of a remote table.
    Table {
        place: PlaceId,
    },
}

/// A wait that ends at a set time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Alarm {
    Sleep(ResidentId),
    Receive { home: PlaceId, launch: LaunchKey, agent: AgentId },
}

/// How a step begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wakeup {
    Start,
    Answer(Answer),
    /// The first message is received now, and the rest go into the inbox.
    Messages(Vec<Bytes>),
    /// This agent, which was the innermost boundary, has left. Its frames are still in the image.
    Parted(AgentId),
    Cancelled(Cancellation),
    /// The agent was in doubt towards a place that has been declared lost, and must never run here
    /// again.
    Stranded,
    /// After `go(here())`, which succeeds without being a hop.
    Stayed,
}

impl Wakeup {
    pub fn size_bytes(&self) -> usize {
        match self {
            Wakeup::Messages(all) => all.iter().map(Bytes::len).sum(),
            Wakeup::Answer(answer) => answer_bytes(answer),
            _ => 0,
        }
    }
}

pub fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Parcel(parcel) => parcel.len(),
        Answer::Failed(text, parting) => text.len() + parting.len(),
        Answer::Json(text) | Answer::Error(_, text) => text.len(),
        _ => 0,
    }
}

impl Form {
    pub fn bytes(&self) -> &Bytes {
        let (Form::Arguments(bytes) | Form::Task(bytes) | Form::Image(bytes)) = self;
        bytes
    }
}

impl Resident {
    /// The agent that names this machine to the home.
    pub fn outermost(&self) -> AgentId {
        self.boundaries.first().map_or(AgentId::FIRST, |boundary| boundary.agent)
    }

    /// The agent that is running or waiting.
    pub fn innermost(&self) -> Option<AgentId> {
        self.boundaries.last().map(|boundary| boundary.agent)
    }

    pub fn size_bytes(&self) -> usize {
        let traveller = match &self.wait {
            Wait::Hop { traveller: Some(image), .. } => image.len(),
            _ => 0,
        };
        let inboxes = self.boundaries.iter().flat_map(|boundary| &boundary.inbox);
        let unread = inboxes.map(Bytes::len).sum::<usize>() + self.answer_bytes();
        sizes::RESIDENT + self.form.bytes().len() + traveller + unread
    }

    /// The size of the answer with which its next step begins.
    pub fn answer_bytes(&self) -> usize {
        if let Wait::Over(wakeup) = &self.wait { wakeup.size_bytes() } else { 0 }
    }

    /// Notes that the resident has begun a new wait, which may end its series of refusals.
    pub fn begin_wait(&mut self, clock: Timestamp) {
        self.since = Some(clock);
        let Some(refusals) = &mut self.refusals else { return };
        match self.wait {
            Wait::Over(Wakeup::Answer(Answer::Done | Answer::Refused(_))) | Wait::Hop { .. } => {}
            Wait::Sleep { .. } if !refusals.has_slept => refusals.has_slept = true,
            _ => self.refusals = None,
        }
    }

    /// Notes that the resident's hop has been refused as full.
    pub fn count_refusal(&mut self) {
        let Wait::Hop { to: by, .. } = self.wait else { return };
        let first =
            Refusals { by, count: 0, since: self.since, has_slept: false, backoff: Backoff::None };
        let refusals = self.refusals.get_or_insert_with(|| Box::new(first));
        (refusals.by, refusals.has_slept) = (by, false);
        refusals.count += 1;
    }

    /// Whether the image has been elided, because the resident is known to have left. A real image is
    /// never empty.
    pub fn is_hollow(&self) -> bool {
        matches!(&self.form, Form::Image(image) if image.is_empty())
    }
}
