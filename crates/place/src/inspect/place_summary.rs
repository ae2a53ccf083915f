//! A few figures about a place, which are cheap enough to compute that they can be polled continuously.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::home::Home;
use crate::ids::PlaceId;
use crate::state::State;

/// For display only. Its figures mean what they do in a [`Summary`](crate::Summary).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceSummary {
    pub capacity: u64,
    pub agents: u64,
    pub in_doubt: u64,
    pub oldest_doubt: Option<OldestDoubt>,
    pub launches_running: u64,
    pub is_halted: bool,
}

/// The hop that has waited longest for its verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldestDoubt {
    pub to: PlaceId,
    /// The time since this leader first offered the hop, or since it became the leader.
    pub age: Duration,
}

impl PlaceSummary {
    pub(crate) fn of(state: &State, oldest_doubt: Option<OldestDoubt>) -> PlaceSummary {
        PlaceSummary {
            capacity: state.capacity,
            agents: state.residents.agents() + state.residents.servers_in_doubt(),
            in_doubt: state.residents.in_doubt(),
            oldest_doubt,
            launches_running: state.homes.values().map(Home::count_running).sum(),
            is_halted: state.is_halted,
        }
    }
}
