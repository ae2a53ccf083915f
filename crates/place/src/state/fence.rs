//! Fencing: ignoring a place that has been declared lost, because its replicas may still come back.
//!
//! A place fences a lost place as soon as its directory shows the loss. From then on it accepts nothing
//! from the lost place, and its unsettled offers to that place will never get a verdict. An agent that
//! was in doubt towards the lost place is *stranded*. It is never resumed, because the lost place may
//! have accepted it and passed it on. Its copy here is used only for a failure report.

use waypoint_machine::{Answer, Problem};

use super::{Event, Item, State};
use crate::agent::cancellation::Cancellation;
use crate::agent::post::Post;
use crate::agent::resident::{Wait, Wakeup};
use crate::common::fields::account_for_fields;
use crate::handoff::letter::Letter;
use crate::home::Verdict;
use crate::ids::{Era, PlaceId};

impl State {
    pub(super) fn fence(&mut self, losses: Vec<(PlaceId, Era)>, events: &mut Vec<Event>) {
        for (lost, era) in losses {
            if self.loss_recovery.note_loss(lost, era) {
                self.drop_walk();
                self.drop_sightings();
                self.shut_out(lost, era, events);
            }
        }
    }

    /// Only the leader can end the calls of the lost place's agents (`leader/outside/withdraw.rs`).
    fn shut_out(&mut self, lost: PlaceId, era: Era, events: &mut Vec<Event>) {
        account_for_fields! {
            State: self;
            handles: homes witness cancellations outbox residents;
            ignores: version id lifecycle capacity capacity_session clock wall_offset_micros anchor
                tables tally alarms appointments sweeps handovers partial_handovers last_home_number
                storage queue loss_recovery is_halted forgotten closed_bytes launch_holds
                is_newcomer places_told sessions launchers document stamp swapped backup outside
                options
        }
        self.homes.remove(&lost).into_iter().for_each(|home| self.drop_home(home));
        self.discount_witnesses(events);
        // The lost place may have made some of these. The others are made again.
        self.homes.values_mut().for_each(|home| home.promised.clear());
        self.cancellations.fence(lost, |batch| self.forgotten.contains(batch));
        for item in self.outbox.begin_again(lost, era) {
            match item {
                Item::Hop(id) => self.wake(id, Wakeup::Stranded, events),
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
                    self.outbox.push(lost, Item::Letter(letter), events)
                }
                Item::Letter(_) | Item::Outcomes(_) => {}
            }
        }
        let wakeup_of = |id, wait: &Wait| match *wait {
            Wait::Home { home } if home == lost => {
                Some((id, Wakeup::Cancelled(Cancellation::PlaceLost)))
            }
            Wait::Table { place } if place == lost => {
                let message = "the table's place has been lost".to_owned();
                Some((id, Wakeup::Answer(Answer::Error(Problem::Gone, message))))
            }
            Wait::Outside(ref wait) if wait.place == lost => {
                let answer = crate::outside::in_doubt(&wait.resource, "its place has been lost");
                Some((id, Wakeup::Answer(answer)))
            }
            _ => None,
        };
        let active = self.residents.active().filter_map(|(id, it)| wakeup_of(id, &it.wait));
        let parked = self.residents.parked.starting_at(None);
        let parked = parked.filter_map(|(id, it)| wakeup_of(id, &it.resident.wait));
        for (id, wakeup) in active.chain(parked).collect::<Vec<_>>() {
            self.wake(id, wakeup, events);
        }
    }
}
