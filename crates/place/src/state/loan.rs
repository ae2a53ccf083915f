//! Loans: a small machine that only talks leaves a copy of itself with its mailbox.
//!
//! A message that goes from the home to its receiver, and an answer that comes back, cost two commits.
//! But a step that uses nothing of its place (no table, clock, random number, hop or new agent) does
//! the same wherever it runs. So after one such step a machine sends its image along with its next wait. When
//! that wait ends, the home's leader tries the next step there and then, and if it is another of
//! that kind, commits it in the record that brought the message. Otherwise the attempt is dropped,
//! and the machine is *given back*: the letter that wakes it carries its newest image.
//!
//! The agent never leaves its place, and is counted, refused room for, and lost there. Its place runs
//! nothing of it until the one letter that it waits for comes, and the home runs nothing of it once
//! that letter is posted, so no step can be taken twice. A home is never obliged to run anything.
//!
//! If the agent is lost, its report is made from the home's last copy, unless a hop has left a newer
//! one. So the home keeps that copy after giving it back, and keeps the code of running launches.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Event, Item, State};
use crate::ids::{AgentId, LaunchKey, PlaceId, ResidentId};
use crate::letter::{Address, Letter, Loan, Post};
use crate::resident::{Form, Wait, Wakeup};

/// A lent machine whose wait has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Woken {
    pub agent: AgentId,
    pub is_server: bool,
    pub address: Address,
    pub loan: Box<Loan>,
    pub wakeup: Wakeup,
}

/// Oldest first, each with its home and launch. The leader empties it in the record that fills it.
pub type WokenLoans = VecDeque<(PlaceId, LaunchKey, Woken)>;

impl State {
    /// The oldest woken machine has taken a step here, and posted this. If none is woken the record
    /// is false, and every replica alike ignores the step.
    pub(super) fn step_at_home(&mut self, posts: Vec<Post>, events: &mut Vec<Event>) {
        let Some((home, key, woken)) = self.woken.pop_front() else { return };
        self.with_launch(home, &key, events, |launch, effects| {
            launch.read_unnumbered(woken.agent, woken.address, posts, effects)
        });
    }

    /// Leaves the oldest woken machine's next step to its own place.
    pub(super) fn give_back(&mut self, events: &mut Vec<Event>) {
        let Some((home, key, woken)) = self.woken.pop_front() else { return };
        let Woken { agent, address, loan, wakeup, .. } = woken;
        self.with_launch(home, &key, events, |launch, _| {
            launch.remember_loan(agent, address.place, loan.clone())
        });
        if !loan.is_ahead {
            return self.outbox.answer(address, wakeup, events);
        }
        let letter = Letter::GiveBack { resident: address.resident, image: loan.image, wakeup };
        self.outbox.push(address.place, Item::letter(letter), events);
    }

    pub(super) fn give_all_back(&mut self, events: &mut Vec<Event>) {
        while !self.woken.is_empty() {
            self.give_back(events);
        }
    }

    /// A machine that has been cancelled meanwhile, by the loss of its home, stays so.
    pub(super) fn take_back(
        &mut self,
        id: ResidentId,
        image: Bytes,
        wakeup: Wakeup,
        events: &mut Vec<Event>,
    ) {
        let wait = self.residents.get(id).map(|resident| &resident.wait);
        if matches!(wait, Some(Wait::Home { is_lent: true, .. }))
            && let Some(mut resident) = self.take(id)
        {
            (resident.form, resident.wait) = (Form::Image(image), Wait::Over(wakeup));
            self.put(id, resident, events);
        }
    }
}
