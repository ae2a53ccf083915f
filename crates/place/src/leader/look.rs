//! Answering looks. They have a line of their own, so that a place that can commit nothing, which is
//! when it is most wanted, can still be looked at.

use std::collections::VecDeque;
use std::time::Duration;

use super::Leader;
use crate::command::{Rejection, Reply, Ticket};
use crate::ids::PlaceId;
use crate::long::Work;
use crate::look::{Look, Looker, View};
use crate::place::{Context, Output};
use crate::state::State;

/// Beyond either of these a look is turned away, and its sender tries again.
const WAITING_MAX: usize = 64;
const SITTINGS_AT_ONCE_MAX: usize = 1;

#[derive(Default)]
pub struct Looks {
    waiting: VecDeque<(Ticket, PlaceId, Look)>,
    /// Those that other threads are finishing.
    sittings: usize,
}

impl Looks {
    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Leader {
    pub(super) fn handle_look(&mut self, ticket: Ticket, at: PlaceId, look: Look) {
        match self.looks.waiting.len() < WAITING_MAX && !self.is_halted() {
            true => self.looks.waiting.push_back((ticket, at, look)),
            false => self.reply_at_once(ticket, Reply::Rejected(Rejection::Busy)),
        }
    }

    /// One a turn, so that the place's own work goes on between them.
    pub(super) fn take_look(&mut self, committed: &State, context: Context<'_>) {
        let Some((ticket, at, look)) = self.looks.waiting.pop_front() else { return };
        let offered_for = |to, sequence| self.transmitter.offered_for(context.now, to, sequence);
        let (programs, now) = (context.programs, self.clock.now());
        let looker = Looker { state: committed, programs, now, offered_for: &offered_for };
        let launch = match &look {
            Look::Agents { launch, .. } | Look::Launch { launch, .. } => Some(launch.clone()),
            _ => None,
        };
        let is_isolated = launch.as_ref().is_some_and(|it| context.backstop.is_isolated(it));
        let sitting = looker.look(at, look).map(|sitting| sitting.of_launch(launch.clone()));
        let reply = match sitting {
            // It is asked again, and by then the successor answers.
            _ if committed.lifecycle.is_sealed() => Reply::Rejected(Rejection::Busy),
            Ok(sitting) if sitting.is_quick() && !is_isolated => {
                Reply::View(Box::new(match launch {
                    Some(launch) => {
                        context.backstop.run(&launch, Duration::ZERO, || sitting.finish())
                    }
                    None => sitting.finish(),
                }))
            }
            Ok(sitting) if self.looks.sittings < SITTINGS_AT_ONCE_MAX => {
                self.looks.sittings += 1;
                return self.run_elsewhere(Work::Portray { ticket, sitting: Box::new(sitting) });
            }
            Ok(_) => Reply::Rejected(Rejection::Busy),
            Err(rejection) => Reply::Rejected(rejection),
        };
        self.reply_at_once(ticket, reply);
    }

    pub(super) fn finish_look(&mut self, ticket: Ticket, view: Box<View>) {
        self.looks.sittings -= 1;
        self.reply_at_once(ticket, Reply::View(view));
    }

    fn reply_at_once(&mut self, ticket: Ticket, reply: Reply) {
        self.outputs.push_back(Output::Reply { ticket, reply });
    }
}
