//! A launch record's part in a message from outside: `main`'s mailbox takes it like any other.

use std::ops::Deref;

use bytes::Bytes;

use super::launch::{Effects, Launch};
use super::mailbox::Wants;
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::credit::Mail;
use crate::command::Rejection;
use crate::ids::AgentId;

/// Stands for the owner where a mailbox counts its messages by sender.
const OWNER: AgentId = AgentId(u128::MAX);

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    /// Whether `main` can be sent this now.
    pub fn check_owner_message(&self, json: &[u8]) -> Result<(), Rejection> {
        if self.has_seen_end_of(AgentId::FIRST) || self.has_ended() || self.is_killed() {
            return Err(Rejection::LaunchEnded);
        }
        let budget = Mail::budget(self.limits);
        if json.len() as u64 > budget.bytes {
            let message = "the message is larger than the launch's --max-memory";
            return Err(Rejection::Invalid(message.to_owned()));
        }
        let mut mail = self.mail_for(AgentId::FIRST);
        mail.add(json);
        match mail.messages > 1 && mail.exceeds(budget) {
            true => Err(Rejection::MailboxFull),
            false => Ok(()),
        }
    }

    pub fn awaits_owner(&self) -> bool {
        let waiter = self.members().get(AgentId::FIRST).and_then(|main| main.waiter.as_ref());
        waiter.is_some_and(|it| matches!(it.wants, Wants::Message { .. }))
    }
}

impl LaunchMut<'_> {
    pub fn take_owner_message(&mut self, json: Bytes, effects: &mut Effects) {
        self.meet_first_agent();
        self.deposit(OWNER, AgentId::FIRST, json, effects);
    }

    /// Whether `main` waits for a message, although the program has learned of this agent's end.
    pub(super) fn awaits_owner_without(&self, ended: AgentId) -> bool {
        self.awaits_owner() && self.members().get(ended).is_some_and(|it| it.is_joined())
    }
}
