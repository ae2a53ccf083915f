//! When a home renews the credit of a machine that has asked (`agent/credit.rs`).
//!
//! A machine waits while it has more than one credit of unreceived messages in a mailbox that is over its budget.
//! It also waits while the launch's messages or children, whichever it adds to, fill the launch's share of the
//! home. That is only a delay for as long as any other agent of the launch can go on, even one whose place is down.
//!
//! A *standstill* is a state in which every machine waits, and none has a timeout. No delay can cause one, or end
//! one. So only then does the home choose between letting the launch hold more and failing it. It fails only if no
//! machine could go on even so: because its own messages overfill a mailbox, or the launch holds the most that one
//! may. Counting each sender's own messages makes that independent of which sender was quicker.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use super::launch::{Effects, Launch};
use super::mailbox::stored_bytes;
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::cancellation::Cancellation;
use crate::agent::credit::{Mail, Need, ShareNews, Stall};
use crate::agent::resident::Wakeup;
use crate::common::sizes;
use crate::ids::{AgentId, PlaceId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Credits {
    /// The agents that wait for credit.
    pub(super) askers: BTreeMap<AgentId, Asker>,
    /// What is in the mailboxes, by sending machine and receiver. None is zero.
    unreceived: BTreeMap<(AgentId, AgentId), Mail>,
    /// What places have last reported. It may be out of date.
    stalls: BTreeMap<PlaceId, Stall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asker {
    pub machine: AgentId,
    pub has_spawned: bool,
}

/// How much of a place something takes, as its leader sees it. See `leader/shares.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fill {
    WithinShare,
    /// It may grow only at a standstill.
    OverShare,
    /// It may not grow, but disks can gain room.
    TooMuchForDisk,
    TooMuchForMemory,
}

/// How much of its home a launch takes.
#[derive(Clone, Copy)]
pub struct Fills {
    pub agents: Fill,
    pub mail: Fill,
}

/// The leader decides, because only it knows how much room there is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CreditDecision {
    Renew(Vec<AgentId>),
    /// Lets the launch exceed its share of this place.
    GoAhead(PlaceId),
    Stop(Cancellation),
}

impl Credits {
    pub(super) fn size_bytes(&self) -> usize {
        (self.askers.len() + self.unreceived.len()) * sizes::SENDER
    }

    pub(super) fn note_sent(&mut self, from: AgentId, to: AgentId, message: &[u8]) {
        self.unreceived.entry((from, to)).or_default().add(message);
    }

    pub(super) fn note_taken(&mut self, from: AgentId, to: AgentId, message: &[u8]) {
        if let Some(mail) = self.unreceived.get_mut(&(from, to)) {
            mail.messages = mail.messages.saturating_sub(1);
            mail.bytes = mail.bytes.saturating_sub(message.len() as u64);
            if mail.messages == 0 {
                self.unreceived.remove(&(from, to));
            }
        }
    }

    /// Each receiver that has yet to take some of the machine's messages, and how much.
    fn sent_by(&self, machine: AgentId) -> impl Iterator<Item = (AgentId, Mail)> {
        let all = self.unreceived.range((machine, AgentId(0))..=(machine, AgentId(u128::MAX)));
        all.map(|((_, to), mail)| (*to, *mail))
    }
}

impl Launch {
    /// How many machines wait for a [`CreditDecision`], or may. Making one takes time for each.
    pub fn credit_waiters(&self) -> usize {
        let credits = self.credits.as_deref();
        credits.map_or(0, |it| {
            it.askers.len() + it.stalls.values().map(|it| it.blocked.len()).sum::<usize>()
        })
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    /// What should happen now, if anything.
    pub fn decide_credit(&self, fills: Fills) -> Option<CreditDecision> {
        let credits = self.credits.as_deref()?;
        let (budget, credit) = (Mail::budget(self.limits), Mail::credit(self.limits));
        let renew = |fill_max: Fill, is_too_much: &dyn Fn(AgentId, Mail) -> bool| {
            let askers = credits.askers.iter().filter(|(agent, asker)| {
                self.fill_for(credits, **agent, **asker, fills) <= fill_max
                    && !credits.sent_by(asker.machine).any(|(to, own)| is_too_much(to, own))
            });
            let agents: Vec<AgentId> = askers.map(|(agent, _)| *agent).collect();
            (!agents.is_empty()).then_some(CreditDecision::Renew(agents))
        };
        let crowds = |to, own: Mail| own.exceeds(credit) && self.mail_for(to).exceeds(budget);
        if let Some(decision) = renew(Fill::WithinShare, &crowds) {
            return Some(decision);
        }
        let stalls = self.standstill(credits)?;
        if fills.agents == Fill::TooMuchForMemory
            && stalls.iter().any(|(_, it)| it.has_swapped_agents)
        {
            return Some(CreditDecision::Stop(Cancellation::OutOfRoom));
        }
        if let Some((place, _)) = stalls.iter().find(|(_, it)| it.need == Need::Pass) {
            return Some(CreditDecision::GoAhead(*place));
        }
        if let Some(decision) = renew(Fill::OverShare, &|_, own| own.exceeds(budget)) {
            return Some(decision);
        }
        if stalls.iter().any(|(_, it)| it.need == Need::Memory) {
            return None;
        }
        let mut reason = (!stalls.is_empty()).then_some(Cancellation::OutOfRoom);
        for (agent, asker) in &credits.askers {
            if credits.sent_by(asker.machine).any(|(_, own)| own.exceeds(budget)) {
                reason.get_or_insert(Cancellation::Flooded);
            } else if self.fill_for(credits, *agent, *asker, fills) == Fill::TooMuchForMemory {
                reason = Some(Cancellation::OutOfRoom);
            } else {
                return None;
            }
        }
        reason.map(CreditDecision::Stop)
    }

    /// The greater fill of those that the machine adds to.
    fn fill_for(&self, credits: &Credits, agent: AgentId, asker: Asker, fills: Fills) -> Fill {
        let of_agents = match asker.has_spawned {
            true if self.is_crowded() => fills.agents.max(Fill::OverShare),
            true => fills.agents,
            false => Fill::WithinShare,
        };
        if fills.mail <= of_agents {
            return of_agents;
        }
        // A machine that has more to receive than it has sent is the one that can make room.
        let sent_bytes: u64 = credits.sent_by(asker.machine).map(|it| stored_bytes(it.1)).sum();
        let own_bytes = if fills.mail == Fill::OverShare { self.mailbox_bytes(agent) } else { 0 };
        let allowed_bytes = stored_bytes(Mail::credit(self.limits)) + own_bytes;
        if sent_bytes > allowed_bytes { fills.mail } else { of_agents }
    }

    /// If the launch is at a standstill, the stalls that are part of it. A machine that waits here has no letter in
    /// flight, and nor has a blocked one whose letters have all been read.
    fn standstill<'a>(&self, credits: &'a Credits) -> Option<Vec<(PlaceId, &'a Stall)>> {
        let all_wait =
            |others: usize| self.untimed_waiters + others as u64 >= self.machines.count();
        if !all_wait(self.credit_waiters()) || !self.owed.is_empty() {
            return None;
        }
        let is_read = |(machine, sent): &(AgentId, u64)| self.letters_read(*machine) == Some(*sent);
        let stalls = credits.stalls.iter().map(|(place, stall)| (*place, stall));
        let stalls: Vec<_> =
            stalls.filter(|(_, it)| it.blocked.iter().chain(&it.waiting).all(is_read)).collect();
        let blocked = BTreeSet::from_iter(stalls.iter().flat_map(|(_, it)| &it.blocked));
        all_wait(credits.askers.len() + blocked.len()).then_some(stalls)
    }
}

impl LaunchMut<'_> {
    pub fn apply_credit(&mut self, decision: CreditDecision, effects: &mut Effects) {
        match decision {
            CreditDecision::Renew(agents) => agents
                .into_iter()
                .for_each(|it| self.wake(it, Wakeup::Answer(Answer::Done), effects)),
            CreditDecision::GoAhead(place) => {
                self.credits.get_or_insert_default().stalls.remove(&place);
                effects.share_news.push((place, ShareNews::GoAhead));
            }
            CreditDecision::Stop(reason) => {
                self.credits.get_or_insert_default().stalls.clear();
                self.cancel(reason, effects);
            }
        }
    }

    pub fn hear_of_stall(&mut self, place: PlaceId, stall: Stall) {
        self.meet_first_agent();
        let mut stalls = std::mem::take(&mut self.credits.get_or_insert_default().stalls);
        let may_hold = |(machine, sent): &(AgentId, u64)| {
            !self.has_seen_end_of(*machine) && self.letters_read(*machine) <= Some(*sent)
        };
        stalls.insert(place, stall);
        stalls.retain(|_, it| it.blocked.iter().chain(&it.waiting).all(may_hold));
        self.credits.get_or_insert_default().stalls = stalls;
    }
}
