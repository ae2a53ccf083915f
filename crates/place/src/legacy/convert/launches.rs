//! The records of running launches, with their mailboxes.

use std::mem::take;

use super::Convert;
use crate::home::Home;
use crate::home::launch::{Correspondent, Launch, Unread};
use crate::home::mailbox::{Member, Waiter, Wants};
use crate::ids::{LaunchKey, Stamp};
use waypoint_place_v10 as v10;

pub fn add_record(home: &mut Home, key: &LaunchKey, mut old: v10::home::launch::Launch) {
    let newest_output = super::output::of_launch(&old);
    let (machines, members) = (take(&mut old.machines), take(&mut old.members));
    let (failures, mail_bytes) = (take(&mut old.failures).convert(), old.mail_bytes);
    home.batch_mut(&key.batch).failure_groups.count_reports(&key.id, &failures);
    home.add_record(key, Launch { newest_output, ..old.convert() });
    home.update_record(key, |launch| {
        for (agent, old) in machines {
            launch.machines_mut().upsert(agent, |machine| *machine = old.convert());
        }
        for (agent, mut old) in members {
            let (messages, calls) = (take(&mut old.messages), take(&mut old.calls));
            launch.members_mut().upsert(agent, |member| *member = old.convert());
            messages.into_iter().for_each(|message| launch.add_message(None, agent, message));
            calls.into_iter().for_each(|(caller, call)| launch.add_call(caller, agent, call));
        }
        failures.into_iter().for_each(|report| launch.add_failure(report, 0));
        launch.mail_bytes = mail_bytes;
    });
}

/// Without its parts.
impl Convert for v10::home::launch::Launch {
    type New = Launch;

    fn convert(self) -> Launch {
        Launch {
            limits: self.limits.convert(),
            counts: Default::default(),
            fingerprint: super::claims::fingerprint_of(&self.arguments),
            short_arguments: self.arguments,
            machines: Default::default(),
            members: Default::default(),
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
            newest_output: Default::default(),
            has_dropped_output: self.has_dropped_output,
            trace: self.trace.convert(),
            result: self.result.convert(),
            program: self.program,
            silenced: Vec::new(),
            failures_bytes: self.failures_bytes,
            saved_bytes: self.saved_bytes,
            kept_bytes: self.kept_bytes,
            mail_bytes: 0,
            owed: self.owed,
            credits: None,
            holds: None,
            options: Vec::new(),
        }
    }
}

impl Convert for v10::home::launch::Correspondent {
    type New = Correspondent;

    fn convert(self) -> Correspondent {
        let mut machine = Correspondent {
            is_announced: self.is_announced,
            letters_read: self.letters_read,
            stamp: Stamp::NONE,
            early: Default::default(),
            early_bytes: 0,
            calling: self.calling,
        };
        self.early.into_iter().for_each(|(number, it)| machine.add_letter(number, it.convert()));
        machine
    }
}

impl Convert for v10::home::launch::Unread {
    type New = Unread;

    fn convert(self) -> Unread {
        Unread { stamp: Stamp::NONE, address: self.address.convert(), posts: self.posts.convert() }
    }
}

/// Without its messages and calls.
impl Convert for v10::home::mailbox::Member {
    type New = Member;

    fn convert(self) -> Member {
        Member {
            is_server: self.is_server,
            messages: 0..0,
            message_bytes: 0,
            has_overflowed: self.has_overflowed,
            is_unwinding: false,
            has_called: self.has_called,
            calls: 0..0,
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
