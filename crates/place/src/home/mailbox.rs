//! Mailboxes, calls and joins, which are all handled at the launch's home.
//!
//! A handle names an agent, but does not say where the agent is. An agent that wants a message, a reply
//! or another agent's result asks its home and gives its own address, and it cannot move until the home
//! answers. So messages never have to be forwarded to a moving agent, and a hop costs the home nothing.

use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, Problem};

use super::credits::Asker;
use super::launch::{Effects, Launch};
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::cancellation::Cancellation;
use crate::agent::credit::Mail;
use crate::agent::joins::{Ends, Siblings};
use crate::agent::leftovers::{Leftover, LeftoverKind, Leftovers};
use crate::agent::post::{Address, Awaited, End};
use crate::agent::resident::{Wakeup, answer_bytes};
use crate::command::failure_groups::CauseId;
use crate::command::view::{Cause, Seen, Waited};
use crate::common::ledger::SMALL_ANSWER_BYTES_MAX;
use crate::common::sizes;
use crate::common::version::{VERSION_14, VERSION_15};
use crate::ids::{AgentId, PlaceId, Timestamp};
use crate::schedules::PLAN_READER;
use crate::store::map::Value;

/// A receiver is given up to this much at once, to save a round trip for each message.
const HANDED_MESSAGES_MAX: usize = 32;
const HANDED_BYTES_MAX: usize = 16 << 10;

/// A launch's leftovers may grow to this size by messages that are sent to an agent which has failed.
pub(super) const LEFTOVERS_BYTES_MAX: usize = 64 << 20;
/// The same for the messages of a flood, and for those to an agent that has returned.
const SAMPLE_BYTES_MAX: usize = 1 << 20;

/// An agent or a server, as its home knows it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub(crate) is_server: bool,
    /// The positions of the messages that wait for it.
    pub(crate) messages: Range<u64>,
    pub(crate) message_bytes: u64,
    /// An earlier release has dropped messages for it, so it is being stopped.
    pub(crate) has_overflowed: bool,
    /// Whether `Cancelled` has been raised in it, or it is cleaning up. It says so before each wait.
    pub(crate) is_unwinding: bool,
    /// Whether it has ever called a server.
    pub(crate) has_called: bool,
    /// Those of the calls that wait for this server.
    pub(crate) calls: Range<u64>,
    /// The caller of the call that is running.
    pub(crate) serving: Option<AgentId>,
    pub(crate) waiter: Option<Waiter>,
    pub(crate) joiners: Vec<AgentId>,
    /// What `join` gives, once it has ended.
    pub(crate) end: Option<Answer>,
    /// The agent that its latest wait was a `join` of.
    pub(crate) joins: Option<AgentId>,
    /// Whether a step that was given its value has been committed.
    pub(crate) is_joined: bool,
}

/// A message or a call that waits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    /// The machine that has sent it, or the agent that calls. A message from an earlier release has none.
    from: Option<AgentId>,
    bytes: Bytes,
}

impl Value for Parcel {
    fn memory_bytes(&self) -> usize {
        sizes::MESSAGE + self.bytes.len()
    }
}

impl Value for Member {
    fn memory_bytes(&self) -> usize {
        let of_end = self.end.as_ref().map_or(0, answer_bytes);
        sizes::MEMBER + of_end + self.joiners.len() * sizes::AGENT_ID
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiter {
    pub(crate) machine: AgentId,
    pub(crate) address: Address,
    pub(crate) wants: Wants,
    pub(crate) since: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wants {
    Message {
        due: Option<Timestamp>,
    },
    Call,
    /// The end of another agent, or a server's reply. That other member records who is waiting for it.
    Other,
    Credit,
    Retry(CauseId),
    /// Like `Other`, for the end of a child.
    Ends(Siblings),
    /// Like `Other`, for a `join` with a timeout. It needs format 15.
    End {
        due: Timestamp,
    },
    /// `Ends` with a timeout. It needs format 16.
    EndsWithin {
        siblings: Siblings,
        due: Timestamp,
    },
}

impl Wants {
    /// When the wait times out.
    fn due(self) -> Option<Timestamp> {
        match self {
            Wants::Message { due } => due,
            Wants::End { due } | Wants::EndsWithin { due, .. } => Some(due),
            Wants::Call | Wants::Other | Wants::Credit | Wants::Retry(_) | Wants::Ends(_) => None,
        }
    }
}

impl Waiter {
    /// Whether only another agent can end the wait.
    fn is_untimed(&self) -> bool {
        self.wants.due().is_none() && !matches!(self.wants, Wants::Credit | Wants::Retry(_))
    }
}

impl Member {
    pub fn new(is_server: bool) -> Member {
        Member { is_server, ..Member::default() }
    }

    pub fn is_waiting(&self) -> bool {
        self.waiter.is_some()
    }

    pub fn is_serving(&self) -> bool {
        self.serving.is_some()
    }

    pub fn has_called(&self) -> bool {
        self.has_called
    }

    pub fn has_mailbox(&self) -> bool {
        self.end.is_none()
    }

    /// What a child has returned.
    pub fn value(&self) -> Option<&Bytes> {
        if let Some(Answer::Parcel(value)) = &self.end { Some(value) } else { None }
    }

    pub fn is_joined(&self) -> bool {
        self.is_joined
    }

    /// Whether its latest wait was a `join`.
    pub fn has_joined(&self) -> bool {
        self.joins.is_some()
    }

    fn has_failed(&self) -> bool {
        matches!(self.end, Some(Answer::Error(Problem::AgentFailed, _)))
    }

    pub(super) fn wants(&self) -> Option<Wants> {
        self.waiter.as_ref().map(|waiter| waiter.wants)
    }
}

pub(super) fn stored_bytes(mail: Mail) -> u64 {
    mail.bytes + mail.messages * sizes::MESSAGE as u64
}

/// Returns the position that it has added.
fn append(positions: &mut Range<u64>) -> u64 {
    positions.end += 1;
    positions.end - 1
}

fn gone() -> Answer {
    Answer::Error(Problem::Gone, "the server has failed".to_owned())
}

impl Launch {
    /// The places where a join waits for [`LaunchMut::answer_join`].
    pub fn owed_places(&self) -> impl Iterator<Item = PlaceId> {
        self.owed.keys().copied()
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    pub fn members_from(&self, first: AgentId) -> impl Iterator<Item = AgentId> {
        self.members().starting_at(first).map(|(agent, _)| agent)
    }

    pub fn address_of_waiter(&self, agent: AgentId) -> Option<Address> {
        Some(self.members().get(agent)?.waiter.as_ref()?.address)
    }

    /// The messages that wait, each with the agent that it is for.
    pub fn messages(&self) -> impl Iterator<Item = (AgentId, Bytes)> {
        let all = self.parts.messages.group(self.counts.number, Default::default());
        all.take(self.counts.messages as usize).map(|((to, _), it)| (to, it.bytes.clone()))
    }

    pub(super) fn mail_for(&self, agent: AgentId) -> Mail {
        let mail = |it: &Member| Mail {
            messages: it.messages.end - it.messages.start,
            bytes: it.message_bytes,
        };
        self.members().get(agent).map(mail).unwrap_or_default()
    }

    pub fn mailbox_bytes(&self, agent: AgentId) -> u64 {
        stored_bytes(self.mail_for(agent))
    }

    pub fn knows(&self, agent: AgentId) -> bool {
        self.members().get(agent).is_some()
    }

    pub fn has_seen_end_of(&self, agent: AgentId) -> bool {
        self.members().get(agent).is_some_and(|member| member.end.is_some())
    }

    pub(super) fn is_calling(&self, machine: AgentId) -> bool {
        self.machines().get(machine).is_some_and(|it| it.calling.is_some())
    }

    /// For display: an agent that waits here.
    pub fn waiter(&self, agent: AgentId, now: Timestamp) -> Option<Seen> {
        let Member { is_server, waiter, .. } = self.members().get(agent)?;
        let waiter = waiter.as_ref()?;

        let (cause, due) = match waiter.wants {
            Wants::Message { due } => (Cause::Message, due),
            Wants::Call => (Cause::Call, None),
            Wants::Credit => (Cause::Credit, None),
            Wants::Retry(_) => (Cause::Held, None),
            Wants::Other if self.is_calling(waiter.machine) => (Cause::Reply, None),
            Wants::Other | Wants::Ends(_) => (Cause::Join, None),
            Wants::End { due } | Wants::EndsWithin { due, .. } => (Cause::Join, Some(due)),
        };
        let left = due.map(|due| due.since(now));
        let wait = Waited { left, ..Waited::new(cause, Some(waiter.since), now) };
        let seen = Seen::new(agent, waiter.address.place, wait);
        Some(Seen { is_server: *is_server, ..seen })
    }
}

impl LaunchMut<'_> {
    /// Ends an agent's wait, if it is waiting.
    pub(super) fn wake(&mut self, agent: AgentId, wakeup: Wakeup, effects: &mut Effects) {
        let end_wait = |member: &mut Member| {
            let waiter = member.waiter.take()?;
            member.is_unwinding &= effects.version < VERSION_14;
            Some(waiter)
        };
        let Some(Some(waiter)) = self.members_mut().update(agent, end_wait) else { return };
        self.untimed_waiters -= u64::from(waiter.is_untimed());
        self.end_hold(agent, waiter.wants, effects);
        if let Some(due) = waiter.wants.due() {
            effects.alarms.push((agent, due, false));
        }
        if let Some(credits) = &mut self.credits {
            credits.askers.remove(&agent);
        }
        if self.is_calling(waiter.machine) {
            self.machines_mut().update(waiter.machine, |it| it.calling = None);
        }
        effects.wakeups.push((waiter.address, agent, wakeup));
    }

    fn answer(&mut self, agent: AgentId, answer: Answer, effects: &mut Effects) {
        self.wake(agent, Wakeup::Answer(answer), effects);
    }

    pub(super) fn wait(
        &mut self,
        agent: AgentId,
        machine: AgentId,
        address: Address,
        awaited: Awaited,
        effects: &mut Effects,
    ) {
        let interruption = if let Awaited::Retry(hold) = &awaited {
            let interruption = self.interruption_of_hold(agent, effects);
            if let Some(by) = interruption {
                self.report_unrepaired(agent, hold, by, effects);
            }
            interruption
        } else {
            self.note_progress(agent, effects.version);
            let is_call = matches!(awaited, Awaited::Reply { server, .. } if server != PLAN_READER);
            self.interruption_of(agent, is_call)
        };
        let joined = match awaited {
            Awaited::End { agent: other } | Awaited::EndWithin { agent: other, .. } => Some(other),
            Awaited::Ends(siblings) | Awaited::EndsWithin { siblings, .. } => {
                Some(agent.child(siblings.number))
            }
            _ => None,
        };
        let joins = joined.filter(|_| interruption.is_none());
        let wants = match awaited {
            Awaited::Message { timeout_seconds } => {
                Wants::Message { due: timeout_seconds.map(|it| effects.clock.after_seconds(it)) }
            }
            Awaited::Call => Wants::Call,
            Awaited::End { .. } | Awaited::Reply { .. } => Wants::Other,
            Awaited::EndWithin { seconds, .. } => {
                Wants::End { due: effects.clock.after_seconds(seconds) }
            }
            Awaited::EndsWithin { siblings, seconds } => {
                Wants::EndsWithin { siblings, due: effects.clock.after_seconds(seconds) }
            }
            Awaited::Credit { .. } => Wants::Credit,
            Awaited::Retry(ref hold) => Wants::Retry(CauseId::of(&hold.report.failure)),
            Awaited::Ends(siblings) => Wants::Ends(siblings),
        };
        let waiter = Waiter { machine, address, wants, since: effects.clock };
        let is_untimed = waiter.is_untimed();
        let Some((earlier, has_overflowed)) = self.members_mut().update(agent, |member| {
            member.joins = joins.or(member.joins);
            member.has_called |= matches!(awaited, Awaited::Reply { .. });
            (member.waiter.replace(waiter), member.has_overflowed)
        }) else {
            return;
        };
        if let Some(due) = wants.due() {
            effects.alarms.push((agent, due, true));
        }
        self.untimed_waiters += u64::from(is_untimed);
        self.untimed_waiters -= u64::from(earlier.is_some_and(|it| it.is_untimed()));
        if let Some(cancellation) =
            interruption.or(has_overflowed.then_some(Cancellation::MailboxFull))
        {
            return self.interrupt(agent, joined, cancellation, effects);
        }
        match awaited {
            Awaited::Message { .. } | Awaited::Call => self.hand_over(agent, effects),
            Awaited::End { agent: other } | Awaited::EndWithin { agent: other, .. } => {
                self.join(agent, other, effects)
            }
            Awaited::Ends(siblings) | Awaited::EndsWithin { siblings, .. } => {
                self.join(agent, agent.child(siblings.number), effects)
            }
            Awaited::Reply { server, call } => self.call(agent, machine, server, call, effects),
            Awaited::Retry(hold) => self.begin_hold(agent, hold, effects),
            Awaited::Credit { has_spawned } => {
                self.credits
                    .get_or_insert_default()
                    .askers
                    .insert(agent, Asker { machine, has_spawned });
            }
        }
    }

    /// Notes that the agent has taken a step since its latest wait, and so has what it waited for.
    fn note_progress(&mut self, agent: AgentId, version: u8) {
        if let Some(other) = self.members().get(agent).and_then(|member| member.joins) {
            self.members_mut().update(agent, |member| member.joins = None);
            self.note_joined(other, version);
        }
    }

    /// Adds something that was meant for `agent`, or that it has returned, to the leftovers. They stay within
    /// `bytes_max`. A launch that is stopped to free its room, or for a flood, keeps only a sample.
    pub(super) fn keep(
        &mut self,
        kind: LeftoverKind,
        agent: AgentId,
        parcel: Bytes,
        bytes_max: usize,
    ) {
        let is_flood =
            matches!(self.cancellation, Some(Cancellation::OutOfRoom | Cancellation::Flooded))
                || self.members().get(agent).is_some_and(|member| member.has_overflowed);
        let bytes_max = if is_flood { SAMPLE_BYTES_MAX } else { bytes_max };
        self.leftovers().push(Leftover::parcel(kind, agent, parcel), bytes_max);
    }

    pub(super) fn leftovers(&mut self) -> &mut Leftovers {
        self.leftovers.get_or_insert_default()
    }

    /// Gives a waiting member the message or the call that it wants, if there is one.
    fn hand_over(&mut self, agent: AgentId, effects: &mut Effects) {
        let Some(member) = self.members().get(agent) else { return };
        match member.wants() {
            Some(Wants::Message { .. }) if !member.messages.is_empty() => {
                let (mut handed, mut bytes) = (Vec::new(), 0);
                for position in member.messages.clone().take(HANDED_MESSAGES_MAX) {
                    let next = self.parts.messages.get(&(self.counts.number, (agent, position)));
                    let more_bytes = next.map_or(0, |it| it.bytes.len());
                    if !handed.is_empty() && bytes + more_bytes > HANDED_BYTES_MAX {
                        break;
                    }
                    bytes += more_bytes;
                    handed.extend(self.take_message(agent, position));
                }
                self.members_mut().update(agent, |member| {
                    member.messages.start += handed.len() as u64;
                    member.message_bytes -= bytes as u64;
                });
                self.wake(agent, Wakeup::Messages(handed), effects);
            }
            Some(Wants::Call) if !member.calls.is_empty() => {
                let Some(call) = self.take_call(agent, member.calls.start) else { return };
                self.members_mut().update(agent, |member| {
                    member.calls.start += 1;
                    member.serving = call.from;
                });
                self.answer(agent, Answer::Parcel(call.bytes), effects);
            }
            _ => {}
        }
    }

    /// Puts a message in a member's mailbox.
    pub(crate) fn add_message(&mut self, from: Option<AgentId>, to: AgentId, bytes: Bytes) {
        let Some(position) = self.members_mut().update(to, |member| {
            member.message_bytes += bytes.len() as u64;
            append(&mut member.messages)
        }) else {
            return;
        };
        from.inspect(|from| self.credits.get_or_insert_default().note_sent(*from, to, &bytes));
        let parcel = Parcel { from, bytes };
        self.mail_bytes += parcel.memory_bytes();
        self.counts.messages += 1;
        self.parts.messages.insert_new((self.record.counts.number, (to, position)), parcel);
    }

    pub(crate) fn add_call(&mut self, caller: AgentId, to: AgentId, bytes: Bytes) {
        let Some(position) = self.members_mut().update(to, |it| append(&mut it.calls)) else {
            return;
        };
        let parcel = Parcel { from: Some(caller), bytes };
        self.mail_bytes += parcel.memory_bytes();
        self.counts.calls += 1;
        self.parts.calls.insert_new((self.record.counts.number, (to, position)), parcel);
    }

    /// The caller must take the position out of the member's mailbox.
    fn take_message(&mut self, to: AgentId, position: u64) -> Option<Bytes> {
        let parcel = self.parts.messages.remove(&(self.record.counts.number, (to, position)))?;
        self.counts.messages -= 1;
        self.mail_bytes = self.mail_bytes.saturating_sub(parcel.memory_bytes());
        if let Some((credits, from)) = self.credits.as_mut().zip(parcel.from) {
            credits.note_taken(from, to, &parcel.bytes);
        }
        Some(parcel.bytes)
    }

    /// Likewise.
    fn take_call(&mut self, to: AgentId, position: u64) -> Option<Parcel> {
        let parcel = self.parts.calls.remove(&(self.record.counts.number, (to, position)))?;
        self.counts.calls -= 1;
        self.mail_bytes = self.mail_bytes.saturating_sub(parcel.memory_bytes());
        Some(parcel)
    }

    pub fn time_out(&mut self, agent: AgentId, effects: &mut Effects) {
        let joiner = self
            .members()
            .get(agent)
            .filter(|it| matches!(it.wants(), Some(Wants::End { .. } | Wants::EndsWithin { .. })));
        match joiner.and_then(|it| it.joins) {
            // It has ended in time, and its large value waits for its turn.
            Some(joined) if self.has_seen_end_of(joined) => return,
            Some(_) => _ = self.give_up_join(agent),
            None => {}
        }
        self.answer(agent, Answer::Missing, effects);
    }

    /// Keeps the agent's `join`, if it waits in one, from answering a later wait. Returns the agent that it has joined.
    pub(super) fn give_up_join(&mut self, agent: AgentId) -> Option<AgentId> {
        let joined = self.members().get(agent)?.joins?;
        self.members_mut().update(agent, |member| member.joins = None);
        self.members_mut().update(joined, |member| member.joiners.retain(|it| *it != agent));
        self.owed.retain(|_, joins| {
            joins.retain(|(joiner, _)| *joiner != agent);
            !joins.is_empty()
        });
        Some(joined)
    }

    pub(super) fn deposit(
        &mut self,
        from: AgentId,
        to: AgentId,
        message: Bytes,
        effects: &mut Effects,
    ) {
        let open =
            self.members().get(to).filter(|member| member.end.is_none() && !member.has_overflowed);
        let Some(member) = open else {
            self.dead_letters += 1;
            let has_failed = self.members().get(to).is_some_and(Member::has_failed);
            let bytes_max = if has_failed { LEFTOVERS_BYTES_MAX } else { SAMPLE_BYTES_MAX };
            return self.keep(LeftoverKind::Message, to, message, bytes_max);
        };
        // The mailbox of an agent that waits for a message is empty.
        if let Some(Wants::Message { .. }) = member.wants() {
            return self.wake(to, Wakeup::Messages(vec![message]), effects);
        }
        self.add_message(Some(from), to, message);
    }

    pub(super) fn join(&mut self, agent: AgentId, other: AgentId, effects: &mut Effects) {
        match self.members().get(other) {
            Some(Member { end: Some(end), .. }) if answer_bytes(end) <= SMALL_ANSWER_BYTES_MAX => {
                let end = end.clone();
                self.give_end(agent, end, effects);
            }
            Some(Member { end: Some(_), .. }) => {
                if let Some(address) = self.address_of(agent) {
                    self.owed.entry(address.place).or_default().push_back((agent, other));
                }
            }
            Some(_) => _ = self.members_mut().update(other, |member| member.joiners.push(agent)),
            None => self.answer(agent, gone(), effects),
        }
    }

    /// Gives a large result to the agent that has waited longest for one at the place `to`. The leader
    /// decides when, so that only a few copies of the result exist at a time.
    pub fn answer_join(&mut self, to: PlaceId, effects: &mut Effects) {
        let Some(queue) = self.owed.get_mut(&to) else { return };
        let next = queue.pop_front();
        if queue.is_empty() {
            self.owed.remove(&to);
        }
        if let Some((agent, other)) = next
            && let Some(end) = self.members().get(other).and_then(|it| it.end.clone())
        {
            self.give_end(agent, end, effects);
        }
    }

    /// Ends the agent's `join`, and adds the ends of the siblings that it has asked for.
    fn give_end(&mut self, agent: AgentId, answer: Answer, effects: &mut Effects) {
        let Some(Wants::Ends(siblings) | Wants::EndsWithin { siblings, .. }) =
            self.members().get(agent).and_then(Member::wants)
        else {
            return self.answer(agent, answer, effects);
        };
        let (mut of_siblings, mut bytes) = (Vec::new(), 0);
        for sibling in siblings.numbers().map(|number| agent.child(number)) {
            if let Some(Member { end: Some(end), is_joined: false, .. }) =
                self.members().get(sibling)
            {
                let more_bytes = (sizes::AGENT_ID + answer_bytes(end)) as u64;
                if bytes + more_bytes > siblings.bytes_max {
                    break;
                }
                bytes += more_bytes;
                of_siblings.push((sibling, end.clone()));
            }
        }
        of_siblings.sort_unstable_by_key(|(sibling, _)| *sibling);
        let (number, bytes) = (siblings.number, bytes + answer_bytes(&answer) as u64);
        self.wake(
            agent,
            Wakeup::Ends(Arc::new(Ends {
                number,
                misses: siblings.misses,
                answer,
                of_siblings,
                bytes,
            })),
            effects,
        );
    }

    fn call(
        &mut self,
        agent: AgentId,
        machine: AgentId,
        server: AgentId,
        call: Bytes,
        effects: &mut Effects,
    ) {
        if server == PLAN_READER && effects.version >= VERSION_15 {
            return self.machines_mut().upsert(machine, |it| it.calling = Some(server));
        }
        // A call that would form a cycle is always rejected, so this walk ends.
        let mut chain =
            std::iter::successors(Some(server), |each| self.machines().get(*each)?.calling);
        if chain.any(|each| each == machine) {
            let message = "the server is itself waiting for this caller".to_owned();
            return self.answer(agent, Answer::Error(Problem::Deadlock, message), effects);
        }
        if !self.members().get(server).is_some_and(|it| it.is_server && it.has_mailbox()) {
            return self.answer(agent, gone(), effects);
        }
        self.add_call(agent, server, call);
        self.machines_mut().upsert(machine, |it| it.calling = Some(server));
        self.hand_over(server, effects);
    }

    pub(super) fn reply(&mut self, server: AgentId, reply: Bytes, effects: &mut Effects) {
        if let Some(Some(caller)) = self.members_mut().update(server, |it| it.serving.take()) {
            match self.members().get(caller).is_some_and(Member::is_waiting) {
                true => self.answer(caller, Answer::Parcel(reply), effects),
                false => self.keep(LeftoverKind::Message, caller, reply, LEFTOVERS_BYTES_MAX),
            }
        }
    }

    /// Tells all who wait for a member that it has ended, and says whether it was a server. `inbox` has the
    /// messages that it was handed, and did not receive.
    pub(super) fn close_mailbox(
        &mut self,
        agent: AgentId,
        end: &End,
        inbox: Vec<Bytes>,
        effects: &mut Effects,
    ) -> Option<bool> {
        let answer = match end {
            End::Json(value) => Answer::Json(value.clone()),
            End::Parcel(value, _) | End::JsonAndCopy(_, Some(value)) => {
                Answer::Parcel(value.clone())
            }
            End::JsonAndCopy(_, None) => Answer::Error(
                Problem::Gone,
                "the value of `main` was too large to keep for `join`".to_owned(),
            ),
            End::Failed(report) => report.failure.answer(),
            End::Closed => gone(),
        };
        // An agent that was stopped may have taken no step since it joined.
        if !matches!(end, End::Failed(report) if !report.failure.is_exception) {
            self.note_progress(agent, effects.version);
        }
        let member = self.members().get(agent).filter(|member| member.end.is_none())?;
        let ended = Member {
            end: Some(answer),
            has_called: member.has_called,
            has_overflowed: member.has_overflowed,
            ..Member::new(member.is_server)
        };
        let member = self.members_mut().update(agent, |it| std::mem::replace(it, ended))?;
        self.credits.iter_mut().for_each(|it| _ = it.askers.remove(&agent));
        self.dead_letters += member.messages.end - member.messages.start;
        let bytes_max = match end {
            // The home has had room for them so far, and the launch is about to end.
            End::Failed(_) if agent == AgentId::FIRST || self.is_cancelled() => usize::MAX,
            End::Failed(_) => LEFTOVERS_BYTES_MAX,
            _ => SAMPLE_BYTES_MAX,
        };
        for message in inbox {
            self.keep(LeftoverKind::Message, agent, message, bytes_max);
        }
        for position in member.messages {
            if let Some(message) = self.take_message(agent, position) {
                self.keep(LeftoverKind::Message, agent, message, bytes_max);
            }
        }
        member.waiter.iter().for_each(|waiter| self.end_hold(agent, waiter.wants, effects));
        self.untimed_waiters -= u64::from(member.waiter.is_some_and(|it| it.is_untimed()));
        // If the first agent has failed, those who wait for it are stopped rather than told.
        if agent != AgentId::FIRST || !matches!(end, End::Failed(_)) {
            member.joiners.iter().for_each(|joiner| self.join(*joiner, agent, effects));
        }
        let callers = member.calls.filter_map(|position| self.take_call(agent, position)?.from);
        for caller in Vec::from_iter(member.serving.into_iter().chain(callers)) {
            self.answer(caller, gone(), effects);
        }
        Some(member.is_server)
    }
}
