//! Shutting out a place that has been declared lost, whose replicas may yet come back.
//!
//! A place fences as soon as its directory shows the loss. From then on it takes nothing from the
//! lost one, and what it had on offer there will never have a verdict. A hop in doubt is never
//! resumed, for the agent may have been accepted and gone on: its copy serves only for a report.

use waypoint_machine::{Answer, Problem};

use super::{Event, Item, State};
use crate::ids::{Era, PlaceId};
use crate::letter::{Cancellation, Letter, Post};
use crate::message::Verdict;
use crate::resident::{Wait, Wakeup};

impl State {
    pub(super) fn fence(&mut self, losses: Vec<(PlaceId, Era)>, events: &mut Vec<Event>) {
        for (lost, era) in losses {
            if self.loss_recovery.note_loss(lost, era) {
                self.shut_out(lost, era, events);
            }
        }
    }

    fn shut_out(&mut self, lost: PlaceId, era: Era, events: &mut Vec<Event>) {
        // It was lost while it retired, and its handover state had come. The letters to it have not.
        self.homes.remove(&lost);
        self.cancellations.hear(lost, u64::MAX, &[], Vec::new());
        for item in self.outbox.begin_again(lost, era) {
            match item {
                Item::Hop(id) => self.wake(id, Wakeup::Stranded, events),
                // It may have started. The loss recovery tells the stand-in of the claim.
                Item::Launch(claimed) => self.settle_claim(&claimed, Verdict::Accepted),
                // The stand-in has read nothing, so this may save the launch's result.
                Item::Letter(letter) if is_news_for_home(&letter) => {
                    self.outbox.push(lost, Item::Letter(letter), events)
                }
                Item::Letter(_) => {}
            }
        }
        let orphaned = self.residents.iter().filter_map(|(id, resident)| match resident.wait {
            Wait::Home { home, .. } if home == lost => {
                Some((id, Wakeup::Cancelled(Cancellation::PlaceLost)))
            }
            Wait::Table { place } if place == lost => {
                let message = "the table's place has been lost".to_owned();
                Some((id, Wakeup::Answer(Answer::Error(Problem::Gone, message))))
            }
            _ => None,
        });
        for (id, wakeup) in orphaned.collect::<Vec<_>>() {
            self.wake(id, wakeup, events);
        }
    }
}

/// Whether it tells a home something, and needs no answer. Those who wait for one are stopped.
fn is_news_for_home(letter: &Letter) -> bool {
    match letter {
        Letter::Posts(letter) => !matches!(letter.posts.last(), Some(Post::Await { .. })),
        Letter::Stranded { .. } => true,
        _ => false,
    }
}
