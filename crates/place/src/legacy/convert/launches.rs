//! The records of running launches, with their mailboxes.

use super::Convert;
use crate::common::version::Options;
use crate::home::credits::Credits;
use crate::home::launch::{Correspondent, Launch, Unread};
use crate::home::mailbox::{Member, Waiter, Wants};
use crate::ids::Stamp;
use crate::legacy::v10;

impl Convert for v10::home::launch::Launch {
    type New = Launch;

    fn convert(self) -> Launch {
        let output = super::output::of_launch(&self);
        let counts = self.members.iter().map(|(agent, it)| (*agent, it.messages.len() as u64));
        let credits = Credits::with_unknown_senders(counts);
        Launch {
            limits: self.limits.convert(),
            fingerprint: super::claims::fingerprint_of(&self.arguments),
            arguments: self.arguments,
            machines: self.machines.convert(),
            members: self.members.convert(),
            cancellation: self.cancellation.convert(),
            can_unwind: false,
            dead_letters: self.dead_letters,
            leftovers: self.leftovers.convert(),
            loss_check: self.loss_check.convert(),
            has_lost_an_agent: self.has_lost_an_agent,
            has_lost_letters: self.has_lost_letters,
            untimed_waiters: self.untimed_waiters,
            is_rebuilt: self.is_rebuilt,
            live_agents: self.live_agents,
            live_servers: self.live_servers,
            output,
            has_dropped_output: self.has_dropped_output,
            trace: self.trace.convert(),
            result: self.result.convert(),
            program: self.program,
            failures: self.failures.convert(),
            failures_bytes: self.failures_bytes,
            saved_bytes: self.saved_bytes,
            kept_bytes: self.kept_bytes,
            mail_bytes: self.mail_bytes,
            owed: self.owed,
            credits,
            holds: None,
            options: Options,
        }
    }
}

impl Convert for v10::home::launch::Correspondent {
    type New = Correspondent;

    fn convert(self) -> Correspondent {
        Correspondent {
            is_announced: self.is_announced,
            letters_read: self.letters_read,
            stamp: Stamp::NONE,
            early: self.early.convert(),
            calling: self.calling,
        }
    }
}

impl Convert for v10::home::launch::Unread {
    type New = Unread;

    fn convert(self) -> Unread {
        Unread { stamp: Stamp::NONE, address: self.address.convert(), posts: self.posts.convert() }
    }
}

impl Convert for v10::home::mailbox::Member {
    type New = Member;

    fn convert(self) -> Member {
        Member {
            is_server: self.is_server,
            messages: self.messages,
            message_bytes: self.message_bytes,
            has_overflowed: self.has_overflowed,
            is_unwinding: false,
            has_called: self.has_called,
            calls: self.calls,
            serving: self.serving,
            waiter: self.waiter.convert(),
            joiners: self.joiners,
            end: self.end,
            joins: self.joins,
            is_joined: self.is_joined,
        }
    }
}

impl Convert for v10::home::mailbox::Waiter {
    type New = Waiter;

    fn convert(self) -> Waiter {
        Waiter {
            machine: self.machine,
            address: self.address.convert(),
            wants: self.wants.convert(),
            since: self.since,
        }
    }
}

impl Convert for v10::home::mailbox::Wants {
    type New = Wants;

    fn convert(self) -> Wants {
        match self {
            Self::Message { due } => Wants::Message { due },
            Self::Call => Wants::Call,
            Self::Other => Wants::Other,
        }
    }
}
