//! Applying a message from outside. `leader/send.rs` has the protocol.

use super::{Event, State};
use crate::agent::launch::KnownLaunch;
use crate::agent::sent::OwnerMessage;
use crate::common::version::VERSION_14;
use crate::ids::PlaceId;

impl State {
    pub(super) fn take_owner_message(
        &mut self,
        at: PlaceId,
        message: OwnerMessage,
        events: &mut Vec<Event>,
    ) {
        let Some(home) = self.homes.get_mut(&at) else { return };
        if home.batch(&message.launch.batch).is_none() {
            return;
        }
        home.note_arrival(&message, self.version);
        if self.version >= VERSION_14 {
            // If the witness of this is lost, the home tells another.
            home.copies.learn(&KnownLaunch::with_mail(message.launch.clone(), at));
        }
        self.with_launch(at, &message.launch, events, |launch, effects| {
            launch.take_owner_message(message.json, effects)
        });
    }

    pub(super) fn keep_receipt(&mut self, message: &OwnerMessage) {
        let (key, version) = (&message.launch, self.version);
        // If the launch's home is here by now, it knows what it has taken.
        if !self.forgotten.contains(&key.batch) && !self.home_mut(self.id).has_record_of(key) {
            self.home_mut(self.id).note_receipt(message, version);
        }
    }
}
