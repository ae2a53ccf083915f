//! Fencing: ignoring a place that has been declared lost, because its replicas may still come back.

use waypoint_machine::{Answer, Problem};

use super::{Item, State};
use crate::agent::cancellation::Cancellation;
use crate::agent::post::Post;
use crate::agent::resident::{Wait, Wakeup};
use crate::home::Verdict;
use crate::letter::Letter;
use waypoint_primitives::ids::{Era, PlaceId};

impl State {
    pub(super) fn fence(&mut self, losses: Vec<(PlaceId, Era)>) {
        for (lost, era) in losses {
            if self.loss_recovery.note_loss(lost, era) {
                self.shut_out(lost, era);
            }
        }
    }

    fn shut_out(&mut self, lost: PlaceId, era: Era) {
        self.homes.remove(&lost);
        self.cancellations.fence(lost, |batch| self.forgotten.contains(batch));
        for item in self.outbox.begin_again(lost, era) {
            match item {
                Item::Hop(id) => self.wake(id, Wakeup::Stranded),
                // The launch may have started, so its claim is kept. Loss recovery tells the stand-in
                // about it.
                Item::Launch(claimed) => self.settle_claim(&claimed, Verdict::Accepted),
                // The stand-in has read no letters yet, so sending this one again may save the launch's
                // result, or at least its output.
                Item::Letter(mut letter)
                    if matches!(*letter, Letter::Posts(_) | Letter::Stranded { .. }) =>
                {
                    // An agent that waits for an answer from the lost home is stopped below.
                    if let Letter::Posts(letter) = &mut *letter
                        && let Some(last @ Post::Await { .. }) = letter.posts.last_mut()
                    {
                        *last = Post::Interrupted;
                    }
                    self.outbox.push(lost, Item::Letter(letter))
                }
                Item::Letter(_) => {}
            }
        }
        let orphaned = self.residents.iter().filter_map(|(id, resident)| match resident.wait {
            Wait::Home { home } if home == lost => {
                Some((id, Wakeup::Cancelled(Cancellation::PlaceLost)))
            }
            Wait::Table { place } if place == lost => {
                let message = "the table's place has been lost".to_owned();
                Some((id, Wakeup::Answer(Answer::Error(Problem::Gone, message))))
            }
            _ => None,
        });
        for (id, wakeup) in orphaned.collect::<Vec<_>>() {
            self.wake(id, wakeup);
        }
    }
}
