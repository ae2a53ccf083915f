//! Taking a message from outside, exactly once.
//!
//! A client names itself as a *sender*, and numbers its messages upwards. The home keeps the numbers of each
//! launch and sender, so it knows a repeat. It keeps them until the batch is forgotten, because a message often
//! ends its launch, and the repeat must still succeed. They belong to the home, and not to a session of the
//! place, so that a successor has them too.
//!
//! A message is acknowledged only once a second place has a *receipt*, which is its sender and its number. Loss recovery
//! leaves those where they are. The launch ends with its lost home, and a repeat that its stand-in refuses looks for one.

use super::Leader;
use super::command::CommandResult;
use super::room::Lack;
use crate::agent::launch::KnownLaunch;
use crate::agent::sent::OwnerMessage;
use crate::command::{Rejection, Reply};
use crate::common::sizes;
use crate::common::version::VERSION_16;
use crate::handoff::letter::Letter;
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
        if home.last_number_of(&message) >= Some(message.number) {
            return home.has_had(&message).then_some(Reply::Done).ok_or(Rejection::Superseded);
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

    pub(super) fn keep_receipt(
        &mut self,
        home: PlaceId,
        message: Box<OwnerMessage>,
    ) -> CommandResult {
        let (at, version) = (self.draft.state().id, self.draft.state().version);
        if version < VERSION_16 {
            return Err(Rejection::Busy);
        }
        let known = KnownLaunch::with_mail(message.launch.clone(), home);
        self.draft.change(Change::Read {
            at,
            from: at,
            letter: Letter::Copies(vec![known]).into(),
        });
        self.draft.change(Change::Receipt(message));
        Ok(Reply::Done)
    }

    pub(super) fn find_receipt(&self, message: &OwnerMessage) -> CommandResult {
        let is_found = self.draft.state().homes.values().any(|home| home.has_had(message));
        is_found.then_some(Reply::Done).ok_or(Rejection::NoSuchLaunch)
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
