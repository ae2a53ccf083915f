//! Mailboxes, calls and joins, which are all handled at the launch's home.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, Problem};

use super::launch::{Effects, Launch};
use crate::agent::cancellation::Cancellation;
use crate::agent::leftovers::{Leftover, LeftoverKind, Leftovers};
use crate::agent::post::{Address, Awaited, End};
use crate::agent::resident::{Wakeup, answer_bytes};
use crate::ledger::SMALL_ANSWER_BYTES_MAX;
use crate::sizes;
use waypoint_primitives::ids::{AgentId, PlaceId, Timestamp};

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
    pub is_server: bool,
    pub messages: VecDeque<Bytes>,
    pub message_bytes: u64,
    pub has_overflowed: bool,
    /// Whether it has ever called a server.
    pub has_called: bool,
    /// The calls that wait for this server, each with its caller.
    pub calls: VecDeque<(AgentId, Bytes)>,
    /// The caller of the call that is running.
    pub serving: Option<AgentId>,
    pub waiter: Option<Waiter>,
    pub joiners: Vec<AgentId>,
    /// What `join` gives, once it has ended.
    pub end: Option<Answer>,
    /// The agent that its latest wait was a `join` of.
    pub joins: Option<AgentId>,
    /// Whether a step that was given its value has been committed.
    pub is_joined: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiter {
    pub machine: AgentId,
    pub address: Address,
    pub wants: Wants,
    pub since: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wants {
    Message {
        due: Option<Timestamp>,
    },
    Call,
    /// The end of another agent, or a server's reply. That other member records who is waiting for it.
    Other,
}

impl Waiter {
    fn is_untimed(&self) -> bool {
        !matches!(self.wants, Wants::Message { due: Some(_) })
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

    fn wants(&self) -> Option<Wants> {
        self.waiter.as_ref().map(|waiter| waiter.wants)
    }

    fn take_messages(&mut self) -> Vec<Bytes> {
        let (mut handed, mut bytes) = (Vec::new(), 0);
        while handed.len() < HANDED_MESSAGES_MAX
            && let Some(message) = self
                .messages
                .pop_front_if(|next| handed.is_empty() || bytes + next.len() <= HANDED_BYTES_MAX)
        {
            bytes += message.len();
            handed.push(message);
        }
        self.message_bytes -= bytes as u64;
        handed
    }
}

fn mail_bytes(parcel: &Bytes) -> usize {
    sizes::MESSAGE + parcel.len()
}

fn gone() -> Answer {
    Answer::Error(Problem::Gone, "the server has failed".to_owned())
}

impl Launch {
    pub fn knows(&self, agent: AgentId) -> bool {
        self.members.contains_key(&agent)
    }

    pub fn has_seen_end_of(&self, agent: AgentId) -> bool {
        self.members.get(&agent).is_some_and(|member| member.end.is_some())
    }

    /// Ends an agent's wait, if it is waiting.
    pub(super) fn wake(&mut self, agent: AgentId, wakeup: Wakeup, effects: &mut Effects) {
        let Some(member) = self.members.get_mut(&agent) else { return };
        let Some(waiter) = member.waiter.take() else { return };
        self.untimed_waiters -= u64::from(waiter.is_untimed());
        if let Wants::Message { due: Some(due) } = waiter.wants {
            effects.alarms.push((agent, due, false));
        }
        if let Some(machine) = self.machines.get_mut(&waiter.machine) {
            machine.calling = None;
        }
        effects.wakeups.push((waiter.address, wakeup));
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
        self.note_progress(agent);
        let Some(member) = self.members.get_mut(&agent) else { return };
        if let Awaited::End { agent: other } = awaited {
            member.joins = Some(other);
        }
        let wants = match awaited {
            Awaited::Message { timeout_seconds } => {
                let due = timeout_seconds.map(|seconds| effects.clock.after_seconds(seconds));
                effects.alarms.extend(due.map(|due| (agent, due, true)));
                Wants::Message { due }
            }
            Awaited::Call => Wants::Call,
            Awaited::End { .. } | Awaited::Reply { .. } => Wants::Other,
        };
        member.has_called |= matches!(awaited, Awaited::Reply { .. });
        let waiter = Waiter { machine, address, wants, since: effects.clock };
        self.untimed_waiters += u64::from(waiter.is_untimed());
        let earlier = member.waiter.replace(waiter);
        self.untimed_waiters -= u64::from(earlier.is_some_and(|it| it.is_untimed()));
        if let Some(cancellation) =
            self.cancellation.or(member.has_overflowed.then_some(Cancellation::MailboxFull))
        {
            return self.wake(agent, Wakeup::Cancelled(cancellation), effects);
        }
        match awaited {
            Awaited::Message { .. } | Awaited::Call => self.hand_over(agent, effects),
            Awaited::End { agent: other } => self.join(agent, other, effects),
            Awaited::Reply { server, call } => self.call(agent, machine, server, call, effects),
        }
    }

    /// Notes that the agent has taken a step since its latest wait, and so has what it waited for.
    fn note_progress(&mut self, agent: AgentId) {
        let joined = self.members.get_mut(&agent).and_then(|member| member.joins.take());
        if let Some(other) = joined.and_then(|other| self.members.get_mut(&other)) {
            other.is_joined = true;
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
        let is_flood = self.cancellation == Some(Cancellation::OutOfRoom)
            || self.members.get(&agent).is_some_and(|member| member.has_overflowed);
        let bytes_max = if is_flood { SAMPLE_BYTES_MAX } else { bytes_max };
        self.leftovers().push(Leftover::parcel(kind, agent, parcel), bytes_max);
    }

    pub(super) fn leftovers(&mut self) -> &mut Leftovers {
        self.leftovers.get_or_insert_default()
    }

    /// Gives a waiting member the message or the call that it wants, if there is one.
    fn hand_over(&mut self, agent: AgentId, effects: &mut Effects) {
        let Some(member) = self.members.get_mut(&agent) else { return };
        match member.wants() {
            Some(Wants::Message { .. }) if !member.messages.is_empty() => {
                let messages = member.take_messages();
                self.discount_mail(&messages);
                self.wake(agent, Wakeup::Messages(messages), effects);
            }
            Some(Wants::Call) => {
                let Some((caller, call)) = member.calls.pop_front() else { return };
                member.serving = Some(caller);
                self.discount_mail([&call]);
                self.answer(agent, Answer::Parcel(call), effects);
            }
            _ => {}
        }
    }

    fn discount_mail<'a>(&mut self, mail: impl IntoIterator<Item = &'a Bytes>) {
        self.mail_bytes = self.mail_bytes.saturating_sub(mail.into_iter().map(mail_bytes).sum());
    }

    pub fn translate_timeouts(&mut self, translate: impl Fn(Timestamp) -> Timestamp) {
        for waiter in self.members.values_mut().filter_map(|member| member.waiter.as_mut()) {
            if let Wants::Message { due: Some(due) } = &mut waiter.wants {
                *due = translate(*due);
            }
        }
    }

    pub fn time_out(&mut self, agent: AgentId, effects: &mut Effects) {
        self.answer(agent, Answer::Missing, effects);
    }

    pub(super) fn deposit(&mut self, to: AgentId, message: Bytes, effects: &mut Effects) {
        let open = self
            .members
            .get_mut(&to)
            .filter(|member| member.end.is_none() && !member.has_overflowed);
        let Some(member) = open else {
            self.dead_letters += 1;
            let has_failed = self.members.get(&to).is_some_and(Member::has_failed);
            let bytes_max = if has_failed { LEFTOVERS_BYTES_MAX } else { SAMPLE_BYTES_MAX };
            return self.keep(LeftoverKind::Message, to, message, bytes_max);
        };
        self.mail_bytes += mail_bytes(&message);
        member.message_bytes += message.len() as u64;
        member.messages.push_back(message);
        self.hand_over(to, effects);
        let Some(member) = self.members.get_mut(&to) else { return };
        if member.messages.len() as u64 > self.limits.mailbox
            || member.message_bytes > self.limits.memory_bytes
        {
            member.has_overflowed = true;
            match member.is_waiting() {
                true => self.wake(to, Wakeup::Cancelled(Cancellation::MailboxFull), effects),
                false => effects.cancellations.push((Some(to), Cancellation::MailboxFull)),
            }
        }
    }

    fn join(&mut self, agent: AgentId, other: AgentId, effects: &mut Effects) {
        match self.members.get_mut(&other) {
            Some(Member { end: Some(end), .. }) if answer_bytes(end) <= SMALL_ANSWER_BYTES_MAX => {
                let end = end.clone();
                self.answer(agent, end, effects);
            }
            Some(Member { end: Some(_), .. }) => {
                if let Some(waiter) = self.members.get(&agent).and_then(|it| it.waiter.as_ref()) {
                    self.owed.entry(waiter.address.place).or_default().push_back((agent, other));
                }
            }
            Some(member) => member.joiners.push(agent),
            None => self.answer(agent, gone(), effects),
        }
    }

    /// The places where a join waits for [`Launch::answer_join`].
    pub fn owed_places(&self) -> impl Iterator<Item = PlaceId> {
        self.owed.keys().copied()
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
            && let Some(end) = self.members.get(&other).and_then(|it| it.end.clone())
        {
            self.answer(agent, end, effects);
        }
    }

    fn call(
        &mut self,
        agent: AgentId,
        machine: AgentId,
        server: AgentId,
        call: Bytes,
        effects: &mut Effects,
    ) {
        // A call that would form a cycle is always rejected, so this walk ends.
        let mut chain =
            std::iter::successors(Some(server), |each| self.machines.get(each)?.calling);
        if chain.any(|each| each == machine) {
            let message = "the server is itself waiting for this caller".to_owned();
            return self.answer(agent, Answer::Error(Problem::Deadlock, message), effects);
        }
        let Some(member) =
            self.members.get_mut(&server).filter(|each| each.is_server && each.end.is_none())
        else {
            return self.answer(agent, gone(), effects);
        };
        self.mail_bytes += mail_bytes(&call);
        member.calls.push_back((agent, call));
        self.machines.entry(machine).or_default().calling = Some(server);
        self.hand_over(server, effects);
    }

    pub(super) fn reply(&mut self, server: AgentId, reply: Bytes, effects: &mut Effects) {
        if let Some(caller) = self.members.get_mut(&server).and_then(|member| member.serving.take())
        {
            match self.members.get(&caller).is_some_and(Member::is_waiting) {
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
            End::Parcel(value, _) => Answer::Parcel(value.clone()),
            End::Failed(report) => report.failure.answer(),
            End::Closed => gone(),
        };
        // An agent that was stopped may have taken no step since it joined.
        if !matches!(end, End::Failed(report) if !report.failure.is_exception) {
            self.note_progress(agent);
        }
        let member = self.members.get_mut(&agent).filter(|member| member.end.is_none())?;
        let ended = Member {
            end: Some(answer),
            has_called: member.has_called,
            has_overflowed: member.has_overflowed,
            ..Member::new(member.is_server)
        };
        let member = std::mem::replace(member, ended);
        self.discount_mail(member.messages.iter().chain(member.calls.iter().map(|it| &it.1)));
        self.dead_letters += member.messages.len() as u64;
        let bytes_max = match end {
            // The home has had room for them so far, and the launch is about to end.
            End::Failed(_) if agent == AgentId::FIRST || self.is_cancelled() => usize::MAX,
            End::Failed(_) => LEFTOVERS_BYTES_MAX,
            _ => SAMPLE_BYTES_MAX,
        };
        for message in inbox.into_iter().chain(member.messages) {
            self.keep(LeftoverKind::Message, agent, message, bytes_max);
        }
        self.untimed_waiters -= u64::from(member.waiter.is_some_and(|it| it.is_untimed()));
        // If the first agent has failed, those who wait for it are stopped rather than told.
        if agent != AgentId::FIRST || !matches!(end, End::Failed(_)) {
            member.joiners.iter().for_each(|joiner| self.join(*joiner, agent, effects));
        }
        for caller in
            member.serving.into_iter().chain(member.calls.iter().map(|(caller, _)| *caller))
        {
            self.answer(caller, gone(), effects);
        }
        Some(member.is_server)
    }
}
