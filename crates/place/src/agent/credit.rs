//! Credit: how much a machine may send and spawn before it must ask its home for more.
//!
//! `send` and `spawn` never end a step, and a message that was sent is never refused. So a machine is slowed
//! between steps. Once it has spent its credit, it puts off its next step, and waits for its home to renew the
//! credit. `home/credits.rs` says when the home does.
//!
//! Spending depends on the program alone. A machine therefore asks at the same points in every run, and one that
//! neither sends nor spawns never asks.

use serde::{Deserialize, Serialize};

use super::cancellation::Cancellation;
use super::launch::Limits;
use super::post::{Awaited, Post};
use super::resident::{Resident, Wait, Wakeup};
use crate::ids::AgentId;

const CREDIT: Mail = Mail { messages: 256, bytes: 256 << 10 };
const BIRTHS_PER_CREDIT: u64 = 64;

/// An amount of messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mail {
    pub messages: u64,
    pub bytes: u64,
}

impl Mail {
    /// What one mailbox may hold before its senders wait.
    pub fn budget(limits: Limits) -> Mail {
        Mail { messages: limits.mailbox, bytes: limits.memory_bytes }
    }

    /// It is never more than the budget, so a machine cannot overfill a mailbox without asking.
    pub fn credit(limits: Limits) -> Mail {
        let Mail { messages, bytes } = Mail::budget(limits);
        Mail { messages: messages.min(CREDIT.messages), bytes: bytes.min(CREDIT.bytes) }
    }

    pub fn exceeds(self, limit: Mail) -> bool {
        self.messages > limit.messages || self.bytes > limit.bytes
    }

    pub fn add(&mut self, message: &[u8]) {
        self.messages = self.messages.saturating_add(1);
        self.bytes = self.bytes.saturating_add(message.len() as u64);
    }
}

/// What a machine has spent since its credit was last renewed. One that has spent nothing has none of this.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    mail: Mail,
    births: u64,
    /// While it waits for credit: how the step that it has put off begins.
    pub(super) put_off: Option<Wakeup>,
}

impl Spent {
    pub fn size_bytes(&self) -> usize {
        self.put_off.as_ref().map_or(0, Wakeup::size_bytes)
    }
}

/// What a place and a home tell each other about a launch that lacks room at that place. See `leader/shares.rs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShareNews {
    /// To the home.
    Stalled(Stall),
    /// To the place: no other agent of the launch can go on, so those here may exceed the share.
    GoAhead,
}

/// All of a launch's machines at one place, at a moment when none of them could go on. Each is listed with the
/// number of letters that it had sent, which shows the home whether this is still so.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// Those whose steps wait for room.
    pub blocked: Vec<(AgentId, u64)>,
    /// Those that wait for the home.
    pub waiting: Vec<(AgentId, u64)>,
    /// The least that any of the steps needs.
    pub need: Need,
    pub has_swapped_agents: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// Leave to exceed the launch's share.
    Pass,
    /// Memory that others hold.
    Memory,
    /// More than it can ever get.
    #[default]
    TooMuch,
}

impl Resident {
    pub(crate) fn spend_on(&mut self, post: &Post) {
        match post {
            Post::Send { message, .. } => self.spent.get_or_insert_default().mail.add(message),
            Post::Born { .. } => self.spent.get_or_insert_default().births += 1,
            _ => {}
        }
    }

    pub(crate) fn is_out_of_credit(&self) -> bool {
        self.spent.as_ref().is_some_and(|spent| {
            spent.births > BIRTHS_PER_CREDIT || spent.mail.exceeds(Mail::credit(self.terms.limits))
        })
    }

    /// Puts off the step that is due, and returns what to post to the home instead.
    pub(crate) fn ask_for_credit(&mut self) -> Vec<Post> {
        let (Some(agent), Wait::Over(wakeup)) = (self.innermost(), &self.wait) else {
            return Vec::new();
        };
        let (spent, mut posts) = (self.spent.get_or_insert_default(), Vec::new());
        // The home cannot read the letters of an agent that has left until it hears of that.
        if let Wakeup::Parted(agent) = *wakeup {
            posts.push(Post::Parted { agent });
        }
        let awaited = Awaited::Credit { has_spawned: spent.births > 0 };
        posts.push(Post::Await { agent, awaited });
        spent.put_off = Some(wakeup.clone());
        self.wait = Wait::Home { home: self.terms.home };
        posts
    }

    /// If the wait that is over was for credit, goes back to the step that was put off. Returns the reason to
    /// stop, if the home answered with one.
    pub(crate) fn resume_after_credit(&mut self) -> Option<Cancellation> {
        let wakeup = self.spent.take_if(|it| it.put_off.is_some())?.put_off?;
        match std::mem::replace(&mut self.wait, Wait::Over(wakeup)) {
            Wait::Over(Wakeup::Cancelled(cancellation)) => Some(cancellation),
            _ => None,
        }
    }
}
