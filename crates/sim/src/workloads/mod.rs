//! The workloads. Each draws arguments for one of the programs in `agents/`, and predicts from the
//! language's rules alone what the launch must produce. That prediction is a [`Plan`].
//!
//! To add a workload, write its agent and a function that returns a [`Plan`], and list it in
//! [`ALL`], or give it a flag in `features.rs`.

mod failures;
mod messages;
mod stampers;
mod stocktake;
mod travel;

use std::collections::BTreeMap;

use serde_json::Value;
use waypoint_place::{Limits, OnFailure, PlaceId};

use crate::programs::Source;
use crate::random::Random;

/// Enough iterations of an empty loop that a step cannot run inline, and needs a worker thread.
const LONG_STEP_WORK: u64 = 60_000;

pub type Workload = fn(&mut Draw<'_>) -> Plan;

pub const ALL: &[Workload] = &[
    travel::tour,
    travel::grind,
    travel::family,
    messages::streams,
    messages::servers,
    failures::failure,
    failures::flood,
    failures::endless,
];

/// For runs in which places retire.
pub const NOMADS: Workload = messages::nomads;

/// For runs in which places are lost.
pub const CASTAWAYS: Workload = travel::castaways;

/// Agents that pass references on.
pub const REFERENCES: Workload = messages::relay;

/// Launches in which several agents talk to one.
pub const TELLERS: Workload = messages::tellers;

/// Agents that undo their work when they are cancelled.
pub const BORROWERS: Workload = failures::borrowers;

/// Agents that are nearly always in a cleanup when they are cancelled.
pub const TIDIERS: Workload = failures::tidiers;

/// Agents whose steps run side by side, and want the same rows.
pub const STOCKTAKE: Workload = stocktake::stocktake;

/// Agents whose steps read the time, and act.
pub const STAMPERS: Workload = stampers::stampers;

/// Agents whose steps read the time and a counter, and write nothing.
pub const AUDITORS: Workload = stampers::auditors;

/// Agents that are held when they fail, until their owner retries them.
pub const STUMBLERS: Workload = failures::stumblers;

/// One launch, and what it is expected to produce.
pub struct Plan {
    pub source: Source,
    /// The arguments of `main`, except the first, which is the launch's id.
    pub arguments: Value,
    pub limits: Limits,
    pub on_failure: OnFailure,
    /// The marks that each actor leaves, in order, each as its label and its place.
    pub trails: BTreeMap<String, Vec<(&'static str, String)>>,
    pub ending: Ending,
    /// The kinds of the failures of its other agents, sorted.
    pub failures: Vec<&'static str>,
    pub dead_letters: u64,
    /// Actors that may be stopped before their trails end.
    pub bystanders: Vec<&'static str>,
}

/// A workload whose agents do little but exchange messages.
pub fn talkative(has_losses: bool) -> Workload {
    if has_losses { travel::hermits } else { messages::partners }
}

/// A workload whose senders keep running out of credit.
pub fn short_of_credit(has_losses: bool) -> Workload {
    fn hermits(draw: &mut Draw<'_>) -> Plan {
        let plan = travel::hermits(draw);
        Plan { limits: Limits { mailbox: 1, ..plan.limits }, ..plan }
    }
    if has_losses { hermits } else { messages::rationed }
}

pub enum Ending {
    Returns(Value),
    /// `variable` is one that the report must show, with its `repr`.
    Fails {
        kind: &'static str,
        place: String,
        variable: (&'static str, &'static str),
    },
    /// The launch runs until it is killed.
    Never,
    /// The launch is cancelled, and each actor then retraces its trail, unless a kill stops that.
    Unwinds {
        is_killed: bool,
    },
    /// Any of the launch's agents may be lost with a place. `main` returns the names of its lost
    /// children.
    Castaway,
}

/// What a workload draws from.
pub struct Draw<'a> {
    pub random: &'a mut Random,
    pub places: &'a [String],
    /// One more place, which is always full.
    pub closed: Option<&'a String>,
    /// Further places, which may have retired at any time.
    pub retiring: &'a [String],
    /// The place where the launch starts. A workload that can start at a retiring place may change
    /// it.
    pub start: PlaceId,
}

impl Draw<'_> {
    fn start(&self) -> String {
        self.places[self.start.0 as usize].clone()
    }

    fn place(&mut self) -> String {
        self.random.pick(self.places)
    }

    fn route(&mut self, stops_max: u64) -> Vec<String> {
        (0..self.random.number(1..=stops_max)).map(|_| self.place()).collect()
    }

    fn routes(&mut self, routes_max: u64, stops_max: u64) -> Vec<Vec<String>> {
        (0..self.random.number(1..=routes_max)).map(|_| self.route(stops_max)).collect()
    }
}

impl Plan {
    fn new(source: Source, arguments: Value, ending: Ending) -> Plan {
        Plan {
            source,
            arguments,
            limits: Limits::default(),
            on_failure: OnFailure::Fail,
            trails: BTreeMap::new(),
            ending,
            failures: Vec::new(),
            dead_letters: 0,
            bystanders: Vec::new(),
        }
    }

    fn marks<'a>(
        &mut self,
        actor: &str,
        label: &'static str,
        places: impl IntoIterator<Item = &'a String>,
    ) {
        let marks = places.into_iter().map(|place| (label, place.clone()));
        self.trails.entry(actor.to_owned()).or_default().extend(marks);
    }
}
