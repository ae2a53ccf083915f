//! Detecting that a place has lost committed data, because too many of its disks were lost or rolled
//! back.
//!
//! The place's own replicas cannot detect this, because they agree with each other. But other places
//! remember what this place told them, so their messages can refer to something that it has no record
//! of. The place then halts until it is declared lost, because continuing would lose or duplicate
//! agents.
//!
//! A deposed leader also lacks some committed records, and could come to the same conclusion wrongly.
//! So the halt is an ordinary change, which only the current leader can commit.

use super::arrive::inbound;
use super::{Input, Leader};
use crate::command::{Rejection, Reply};
use crate::common::version::Options;
use crate::handoff::message::{Body, Message};
use crate::home::Known;
use crate::host::Output;
use crate::ids::{Era, Sequence};
use crate::state::State;

/// Whether the message depends on something that this place once committed and no longer has.
pub(super) fn shows_data_loss(state: &State, message: &Message) -> bool {
    match message.body {
        Body::Offer { floor, .. } | Body::Probe { floor, .. } => {
            let lacks = |last| {
                inbound(state, message).is_some_and(|it| it.known(message.from, last) == Known::New)
            };
            state.listens_to(message.from)
                && floor > Era::of(message.sequence).first_sequence()
                && lacks(Sequence(floor.0 - 1))
        }
        Body::Clocks { .. } => false,
        Body::Want { .. } | Body::WantClocks { .. } | Body::Verdict { .. } => {
            message.to == state.id && !state.outbox.has_issued(message.from, message.sequence)
        }
    }
}

/// A probe for a number that its source has already settled is either a late duplicate, or comes from a
/// source that has lost data. The answer repeats the latest verdict. That is harmless in the first
/// case, and makes the source detect its loss in the second.
pub(super) fn reminder(committed: &State, offer: &Message) -> Option<Output> {
    let inbound = inbound(committed, offer).filter(|_| matches!(offer.body, Body::Probe { .. }))?;
    let is_settled = inbound.known(offer.from, offer.sequence) == Known::Settled;
    let (sequence, verdict) = is_settled.then(|| inbound.latest(offer.from))??;
    let body = Body::Verdict { verdict, advice: Default::default() };
    let message = Message { from: offer.to, to: offer.from, sequence, body, options: Options };
    Some(Output::Send { message, is_retry: false })
}

impl Leader {
    pub(super) fn is_halted(&self) -> bool {
        self.draft.state().is_halted
    }

    pub(super) fn turn_all_away(&mut self) {
        self.input_bytes = 0;
        for input in
            self.locks.drain_inputs().chain(std::iter::from_fn(|| self.inputs.pop(|_, _| true)))
        {
            if let Input::Command { ticket, .. } = input {
                let reply = Reply::Rejected(Rejection::Busy);
                self.outputs.push_back(Output::Reply { ticket, reply });
            }
        }
    }
}
