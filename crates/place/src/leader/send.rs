//! Taking a message from outside, exactly once.
//!
//! A client names itself as a *sender*, and numbers its messages upwards. The home keeps the numbers of each
//! launch and sender, so it knows a repeat. It keeps them until the batch is forgotten, because a message often
//! ends its launch, and the repeat must still succeed. They belong to the home, and not to a session of the
//! place, so that a successor has them too.

use std::cmp::Ordering;

use super::Leader;
use super::command::CommandResult;
use super::room::Lack;
use crate::agent::sent::OwnerMessage;
use crate::command::{Rejection, Reply};
use crate::common::sizes;
use crate::host::Context;
use crate::ids::PlaceId;
use crate::record::Change;

impl Leader {
    pub(super) fn take_owner_message(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        message: Box<OwnerMessage>,
    ) -> CommandResult {
        let key = &message.launch;
        let home = self.draft.state().home_for(at, &key.batch)?;
        match home.last_number_of(&message).map(|last| message.number.cmp(&last)) {
            Some(Ordering::Equal) => return Ok(Reply::Done),
            Some(Ordering::Less) => {
                let run = home.run_with(&message, message.number);
                return run.map(|_| Reply::Done).ok_or(Rejection::Superseded);
            }
            Some(Ordering::Greater) | None => {}
        }
        match home.whole_launch(key) {
            Some(launch) => launch.check_owner_message(&message.json)?,
            None if home.has_record_of(key) => return Err(Rejection::LaunchEnded),
            None => return Err(home.no_such_launch(&key.batch)),
        }
        self.check_room_for(context, key.owner(), sizes::SENDER + message.json.len())?;
        self.draft.change(Change::Clock(self.clock.now()));
        self.draft.change(Change::Send { home: at, message });
        Ok(Reply::Done)
    }

    /// Whether something of this size that comes from outside may be added to what the owner holds.
    pub(super) fn check_room_for(
        &self,
        context: Context<'_>,
        owner: &str,
        bytes: usize,
    ) -> Result<(), Rejection> {
        match self.lack_for(context, owner, bytes) {
            Some(Lack::Disk) => Err(Rejection::ShortOfDisk),
            Some(Lack::Memory) => Err(Rejection::ShortOfMemory),
            None => Ok(()),
        }
    }
}
