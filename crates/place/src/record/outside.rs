//! The changes that concern resources outside the cluster. `leader/outside/` makes them.

use serde::{Deserialize, Serialize};

use crate::agent::resident::Wakeup;
use crate::ids::{Name, SessionId, Timestamp};
use crate::outside::{Attempt, Bound, CallId, Divergence, History};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OutsideChange {
    /// Binds or unbinds a name.
    Bind {
        name: Name,
        session: SessionId,
        bound: Option<Bound>,
    },
    /// The call's request may leave from now on.
    Mark(CallId, Attempt),
    /// That attempt has ended with no answer.
    Unmark {
        call: CallId,
        has_left: bool,
    },
    /// Ends the call, and wakes its agent.
    Answer(CallId, Wakeup),
    /// Wakes the agent, but keeps the call until it is known whether its transaction has used a slot.
    Abandon(CallId, Wakeup),
    /// The rest are about the slots of the database with this identity.
    Epoch {
        identity: u128,
        epoch: u64,
    },
    Count {
        identity: u128,
        slot: u16,
        count: u64,
    },
    Resumed {
        identity: u128,
        session: SessionId,
        divergence: Divergence,
    },
    /// Replaces what is remembered of a name's earlier bindings. Since version 14.
    History(Name, History),
    /// No attempt of the call may begin before this time, by the steady clock. Since version 15.
    PutOff(CallId, Timestamp),
}

impl OutsideChange {
    pub fn size_bytes(&self) -> usize {
        if let OutsideChange::Answer(_, wakeup) = self { wakeup.size_bytes() } else { 0 }
    }
}
