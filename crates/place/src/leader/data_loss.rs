//! Noticing that a place has lost more disks than it can bear, and has forgotten its past.
//!
//! Its own replicas cannot tell, for they agree. But other places remember what it told them, and
//! their messages give it away. It then halts until it is declared lost, since to carry on would
//! drop and double agents. A leader that has been deposed lacks a part of the past too, so the halt
//! is a change like any other: only a leader that is current can commit it.

use super::arrive::inbound;
use super::{Input, Leader};
use crate::command::{Rejection, Reply};
use crate::ids::{Era, Sequence};
use crate::message::{Body, Message};
use crate::place::Output;
use crate::state::{Known, State};

/// Whether the message rests on something that this place committed, and has no trace of.
pub(super) fn is_betrayed_by(state: &State, message: &Message) -> bool {
    match message.body {
        Body::Offer { floor, .. } | Body::Probe { floor, .. } => {
            let lacks = |last| {
                inbound(state, message).is_some_and(|it| it.known(message.from, last) == Known::New)
            };
            state.listens_to(message.from)
                && floor > Era::of(message.sequence).first_sequence()
                && lacks(Sequence(floor.0 - 1))
        }
        Body::Want { .. } | Body::Verdict { .. } => {
            message.to == state.id && !state.outbox.has_issued(message.from, message.sequence)
        }
    }
}

/// A probe that its source has long since settled is a stray copy, or comes from a source that has
/// forgotten. Repeating the latest verdict does nothing to the first, and tells the second.
pub(super) fn reminder(committed: &State, offer: &Message) -> Option<Output> {
    let inbound = inbound(committed, offer).filter(|_| matches!(offer.body, Body::Probe { .. }))?;
    let is_settled = inbound.known(offer.from, offer.sequence) == Known::Settled;
    let (sequence, verdict) = is_settled.then(|| inbound.latest(offer.from))??;
    let body = Body::Verdict { verdict, advice: Default::default() };
    let message = Message { from: offer.to, to: offer.from, sequence, body };
    Some(Output::Send { message, is_retry: false })
}

impl Leader {
    pub(super) fn is_halted(&self) -> bool {
        self.draft.state().is_halted
    }

    pub(super) fn turn_all_away(&mut self) {
        self.input_bytes = 0;
        for input in self.inputs.drain(..) {
            if let Input::Command { ticket, .. } = input {
                let reply = Reply::Rejected(Rejection::Busy);
                self.outputs.push_back(Output::Reply { ticket, reply });
            }
        }
    }
}
