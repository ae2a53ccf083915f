//! A launch record's part in a cancellation: ending the waits that it holds, and closing the servers.

use super::launch::{Effects, Launch, LaunchOption};
use super::mailbox::{Member, Wants};
use super::parts::LaunchMut;
use crate::agent::cancellation::{Cancellation, InterruptedWait};
use crate::agent::resident::Wakeup;
use crate::common::version::{VERSION_15, VERSION_16};
use crate::ids::{AgentId, Timestamp};

impl Launch {
    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_some()
    }

    /// Whether none of its agents may run again.
    pub fn is_killed(&self) -> bool {
        self.cancellation.is_some_and(Cancellation::kills)
    }

    /// It is `None` if an earlier release has cancelled it.
    pub fn cancelled_at(&self) -> Option<Timestamp> {
        self.options.iter().find_map(|option| match *option {
            LaunchOption::CancelledAt(time) => Some(time),
            _ => None,
        })
    }

    pub fn owners_cancellation(&self) -> Option<Cancellation> {
        self.cancellation.filter(|it| it.as_kill() == Cancellation::Killed)
    }
}

impl LaunchMut<'_> {
    /// Cancels every agent of the launch. The agents that wait here are told at once. The others may be
    /// at any place, so the cancellation has to be announced.
    pub fn cancel(&mut self, asked: Cancellation, effects: &mut Effects) {
        if self.has_ended() {
            return;
        }
        // With an altered library, a server need not come to wait here as the end of this function expects.
        if self.cancellation == Some(Cancellation::LaunchEnded)
            && asked.as_kill() == Cancellation::Killed
        {
            effects.cancellations.push((None, Cancellation::LaunchEnded));
        }
        let may_unwind =
            self.can_unwind && (self.live_agents > 0 || self.has_tidying_server(effects));
        let cancellation = if may_unwind { asked } else { asked.as_kill() };
        if !cancellation.outranks(self.cancellation) {
            return;
        }
        self.cancellation = Some(cancellation);
        if effects.version >= VERSION_15 && !cancellation.kills() {
            self.options.push(LaunchOption::CancelledAt(effects.clock));
        }
        // A hold or a wait for credit is not the program's, so its agent may go on without raising `Cancelled`.
        let has_askers = self.credit_waiters() > 0 || self.is_held();
        let is_everyone = self.interrupt_waiters(effects) == self.live() && !has_askers;
        // Once no agent is left to call it, a server will come to wait here and needs no announcement.
        // The exception is a server that is still working for a caller that has failed.
        let will_all_come = cancellation == Cancellation::LaunchEnded
            && !self.members().iter().any(|(_, member)| member.is_serving());
        if !is_everyone && !will_all_come {
            // A place kills an agent that cannot unwind by itself. So only for the sake of servers does a launch
            // of a cancelled batch need an announcement of its own.
            let announced = if self.live_servers > 0 { cancellation } else { asked };
            effects.cancellations.push((None, announced));
        }
    }

    /// The cancellation that ends this agent's wait, if any does. Only a kill interrupts a call.
    pub(super) fn interruption_of(&self, agent: AgentId, is_call: bool) -> Option<Cancellation> {
        self.cancellation_of(agent).filter(|cancellation| {
            let is_due = |member: &Member| !is_call && !member.is_server && !member.is_unwinding;
            cancellation.kills() || self.members().get(agent).is_some_and(is_due)
        })
    }

    /// Ends the agent's wait, which is for the end of `joined` if it is a `join`.
    pub(super) fn interrupt(
        &mut self,
        agent: AgentId,
        joined: Option<AgentId>,
        by: Cancellation,
        effects: &mut Effects,
    ) {
        let wants = self.members().get(agent).and_then(Member::wants);
        if let Some(Wants::Retry(cause)) = wants
            && let Some(hold) = self.hold_of(cause, agent)
        {
            self.report_unrepaired(agent, &hold, by, effects);
        }
        let wait = match wants {
            Some(Wants::Message { due }) => {
                let seconds_left = due.map(|it| it.since(effects.clock).as_secs_f64());
                Some(InterruptedWait::Receive { seconds_left })
            }
            Some(Wants::Other | Wants::Ends(_)) => joined.map(InterruptedWait::Join),
            Some(
                Wants::Call
                | Wants::Credit
                | Wants::Retry(_)
                | Wants::End { .. }
                | Wants::EndsWithin { .. },
            )
            | None => None,
        };
        self.wake(agent, Wakeup::interrupting(wait, by, effects.version), effects);
    }

    /// Returns how many waits it has ended.
    fn interrupt_waiters(&mut self, effects: &mut Effects) -> u64 {
        let interrupted = Vec::from_iter(self.members().iter().filter_map(|(agent, member)| {
            let waiter = member.waiter.as_ref()?;
            if let Wants::Retry(_) = waiter.wants {
                return Some((agent, self.cancellation?));
            }
            let is_call = self.is_calling(waiter.machine) && !self.is_paused_plan(waiter.machine);
            Some((agent, self.interruption_of(agent, is_call)?))
        }));
        for (agent, cancellation) in &interrupted {
            let joins = self.members_mut().update(*agent, |member| member.joins.take());
            self.interrupt(*agent, joins.flatten(), *cancellation, effects);
        }
        // A join that was interrupted must not answer a handler's later wait.
        let goes_on = |it: &AgentId| interrupted.binary_search_by_key(it, |each| each.0).is_err();
        for joined in self.members().those_that(|member| !member.joiners.iter().all(goes_on)) {
            self.members_mut().update(joined, |member| member.joiners.retain(goes_on));
        }
        self.owed.retain(|_, joins| {
            joins.retain(|(joiner, _)| goes_on(joiner));
            !joins.is_empty()
        });
        interrupted.len() as u64
    }

    /// Reads a [`Post::Cancelled`](crate::agent::post::Post::Cancelled).
    pub(super) fn hear_of_cancellation(
        &mut self,
        reason: Cancellation,
        unwinding: Option<AgentId>,
        effects: &mut Effects,
    ) {
        unwinding.into_iter().for_each(|agent| self.spare_next_wait(agent));
        reason.of_launch().into_iter().for_each(|reason| self.cancel(reason, effects));
    }

    pub(super) fn spare_next_wait(&mut self, agent: AgentId) {
        self.members_mut().update(agent, |member| member.is_unwinding = true);
    }

    /// Reads a [`Post::CannotUnwind`](crate::agent::post::Post::CannotUnwind).
    pub(super) fn hear_that_it_cannot_unwind(&mut self, effects: &mut Effects) {
        self.can_unwind = false;
        if let Some(kill) = self.cancellation.map(Cancellation::as_kill) {
            self.cancel(kill, effects);
            effects.cancellations.push((None, kill));
        }
    }

    /// Those who have joined `main` get `Cancelled` instead of its failure, unless they have had it already.
    pub(super) fn cancel_after_main(&mut self, was_lost: bool, effects: &mut Effects) {
        let reason = Cancellation::MainFailed;
        self.cancel(if was_lost { reason.as_kill() } else { reason }, effects);
        let is_joiner = |it: &Member| it.is_waiting() && it.joins == Some(AgentId::FIRST);
        for joiner in self.members().those_that(is_joiner) {
            self.join(joiner, AgentId::FIRST, effects);
        }
    }

    pub(super) fn close_servers_if_alone(&mut self, effects: &mut Effects) {
        if self.live_agents > 0
            || self.live_servers == 0
            || self.is_killed()
            || self.has_tidying_server(effects)
        {
            return;
        }
        let has_used_a_server = |agent| self.members().get(agent).is_some_and(Member::has_called);
        let may_hold_work_of = |agent| self.has_living_child(agent) || has_used_a_server(agent);
        let reason = match self.cancellation {
            Some(cancellation) => cancellation.as_kill(),
            None if self.failures().any(|report| may_hold_work_of(report.agent)) => {
                Cancellation::EndedWithFailures
            }
            None => Cancellation::LaunchEnded,
        };
        self.cancel(reason, effects);
    }

    /// Whether a server has answered a call and has yet to ask for the next. It is closing what the call has dropped.
    fn has_tidying_server(&self, effects: &Effects) -> bool {
        let is_tidying =
            |it: &Member| it.calls.start > 0 && !it.is_serving() && it.wants() != Some(Wants::Call);
        effects.version >= VERSION_16
            && self.live_servers > 0
            && self.members().iter().any(|(_, it)| is_tidying(&it))
    }

    fn has_living_child(&self, parent: AgentId) -> bool {
        (1..).map_while(|number| self.members().get(parent.child(number))).any(Member::has_mailbox)
    }
}
