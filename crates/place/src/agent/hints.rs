//! Hints: cancellations that are sent to every node without a commit, and may be lost.
//! `leader/announce.rs` says when they are sent. A node also passes on what its leaders hold, for `leader/blame.rs`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::resident::Resident;
use crate::ids::{LaunchKey, Moment, Name, PlaceId};

const HINT_LIFETIME: Duration = Duration::from_secs(5);
pub const HINTS_MAX: usize = 4096;

/// These agents are to be stopped, wherever they are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hint(pub(crate) Vec<(Target, Cancellation)>);

/// What `leader/blame.rs` counts the bytes of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holding {
    Launch(LaunchKey),
    /// What this batch cannot free until it gets more room.
    Stuck(Name),
    /// This owner waits for a silent place (`leader/outage.rs`). It counts as one byte.
    CutOff(Name),
}

/// The largest holdings at one place.
pub type Holdings = Arc<BTreeMap<Holding, u64>>;

/// The hints that a node has been sent, for all its places. Dropping any of them costs only time.
#[derive(Clone, Default)]
pub struct Hints {
    cancellations: Arc<BTreeMap<Target, Cancellation>>,
    expiry: Moment,
    /// Those of the places that the node leads. None is empty.
    holdings: imbl::OrdMap<PlaceId, Holdings>,
}

impl Hints {
    pub fn set_holdings(&mut self, place: PlaceId, holdings: Holdings) {
        match holdings.is_empty() {
            true => self.holdings.remove(&place),
            false => self.holdings.insert(place, holdings),
        };
    }

    pub(crate) fn held_bytes(&self, holding: &Holding, except: Option<PlaceId>) -> u64 {
        let places = self.holdings.iter().filter(|(place, _)| Some(**place) != except);
        places.filter_map(|(_, holdings)| holdings.get(holding)).sum()
    }

    pub fn add(&mut self, now: Moment, hint: Hint) {
        self.expire(now);
        Arc::make_mut(&mut self.cancellations).extend(hint.0);
        self.expiry = now + HINT_LIFETIME;
    }

    pub(crate) fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        Target::find(&self.cancellations, &resident.terms.launch, resident.innermost()).copied()
    }

    pub fn expire(&mut self, now: Moment) {
        if !self.cancellations.is_empty()
            && (self.expiry <= now || self.cancellations.len() >= HINTS_MAX)
        {
            self.cancellations = Arc::default();
        }
    }
}
