//! Applying a message from outside. `leader/send.rs` has the protocol.

use super::{Event, State};
use crate::agent::sent::OwnerMessage;
use crate::common::sizes;
use crate::ids::PlaceId;

impl State {
    pub(super) fn take_owner_message(
        &mut self,
        at: PlaceId,
        message: OwnerMessage,
        events: &mut Vec<Event>,
    ) {
        let Some(home) = self.homes.get_mut(&at) else { return };
        let Some(batch) = home.batches.get_mut(&message.launch.batch) else { return };
        let key = (batch.outcomes.number, message.channel());
        if home.senders.update(&key, |last| *last = message.number).is_none() {
            home.senders.insert_new(key, message.number);
            batch.senders += 1;
            home.recount(&message.launch.batch, 0, sizes::SENDER, 0);
        }
        self.with_launch(at, &message.launch, events, |launch, effects| {
            launch.take_owner_message(message.json, effects)
        });
    }
}
