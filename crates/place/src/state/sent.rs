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
}
