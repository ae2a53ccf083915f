//! Loans: a small machine that only exchanges messages lends a copy of itself to its home.
//!
//! Mailboxes are at the home, so delivering a message to an agent and getting its answer back takes two
//! commits. But a step that uses nothing of its place (no table, clock, random number, hop or new
//! agent) has the same effect wherever it runs. So after one such step, a machine sends its image to
//! the home along with its next wait. When that wait ends, the home's leader tries the next step
//! itself. If that step also uses nothing of its place, the leader commits it in the same record as the
//! message. Otherwise the leader discards the attempt and *gives the machine back*: the letter that
//! wakes the machine carries its newest image.
//!
//! The agent never leaves its place. It counts towards that place's capacity, and is lost if that place
//! is lost. No step can run twice, because the place does not run the agent until the home's letter
//! arrives, and the home does not run it after sending that letter. A home may always give a machine
//! back without running it.
//!
//! If the agent is lost, its report is made from the home's last copy, unless a hop left a newer copy
//! elsewhere. The home therefore keeps its copy after giving the machine back, and keeps the code of
//! its running launches.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{Event, Item, State};
use crate::home::Woken;
use crate::ids::{LaunchKey, PlaceId, ResidentId};
use crate::letter::Letter;
use crate::post::Post;
use crate::resident::{Form, Wait, Wakeup};

/// The lent machines whose waits have ended, oldest first, each with its home and launch. The leader
/// empties this queue in the same record that fills it.
pub type WokenLoans = VecDeque<(PlaceId, LaunchKey, Woken)>;

impl State {
    /// Applies the posts of a step that the oldest woken machine took here. If no machine is woken, the
    /// record is invalid, and every replica ignores the step.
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

    /// Wakes a lent machine with the image that its home gave back. If the machine was cancelled in the
    /// meantime because its home was lost, it stays cancelled.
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
