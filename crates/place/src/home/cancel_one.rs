//! `handle.cancel()`: cancelling one agent, and not its children.
//!
//! The launch record lists the agent until it ends, so that the home interrupts its waits. Unless it has just done so, the
//! cancellation is also announced, as that of a launch is. The agent's end withdraws it.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::launch::{Effects, Launch, LaunchOption};
use super::mailbox::Wants;
use super::parts::LaunchMut;
use crate::agent::cancellation::Cancellation;
use crate::agent::hold::Hold;
use crate::agent::report::Report;
use crate::agent::resident::Wakeup;
use crate::common::version::VERSION_16;
use crate::ids::AgentId;

impl Launch {
    pub(super) fn cancelled_agents(&self) -> Option<&BTreeSet<AgentId>> {
        self.options.iter().find_map(|option| {
            if let LaunchOption::CancelledAgents(all) = option { Some(&**all) } else { None }
        })
    }

    fn is_agent_cancelled(&self, agent: AgentId) -> bool {
        self.cancelled_agents().is_some_and(|it| it.contains(&agent))
    }

    /// The launch's cancellation, or else the agent's own.
    pub(super) fn cancellation_of(&self, agent: AgentId) -> Option<Cancellation> {
        self.cancellation.or(self.is_agent_cancelled(agent).then_some(Cancellation::ByHandle))
    }

    fn change_cancelled_agents(&mut self, change: impl FnOnce(&mut BTreeSet<AgentId>)) {
        let is_list = |it: &mut _| matches!(it, LaunchOption::CancelledAgents(_));
        let listed = self.options.extract_if(.., is_list).next();
        let mut all = if let Some(LaunchOption::CancelledAgents(all)) = listed {
            all
        } else {
            Arc::default()
        };
        change(Arc::make_mut(&mut all));
        self.options.extend((!all.is_empty()).then_some(LaunchOption::CancelledAgents(all)));
    }
}

impl LaunchMut<'_> {
    pub(super) fn cancel_agent(&mut self, agent: AgentId, effects: &mut Effects) {
        let living = self.members().get(agent).filter(|it| it.has_mailbox() && !it.is_server);
        let Some(member) = living.filter(|_| self.cancellation_of(agent).is_none()) else { return };
        if agent == AgentId::FIRST {
            return self.cancel(Cancellation::MainCancelled, effects);
        }
        let wait = member.waiter.as_ref().map(|it| (it.wants, self.is_calling(it.machine)));
        self.change_cancelled_agents(|all| _ = all.insert(agent));
        let is_interrupted = wait.is_some_and(|(wants, is_call)| match wants {
            Wants::Retry(_) => self.interruption_of_hold(agent, effects).is_some(),
            _ => self.interruption_of(agent, is_call).is_some(),
        });
        if is_interrupted {
            let joined = self.give_up_join(agent);
            self.interrupt(agent, joined, Cancellation::ByHandle, effects);
        }
        // A hold or a wait for credit is not the program's, so its agent may go on without raising `Cancelled`.
        if !is_interrupted || matches!(wait, Some((Wants::Retry(_) | Wants::Credit, _))) {
            effects.cancellations.push((Some(agent), Cancellation::ByHandle));
        }
        if wait.is_none() && self.is_held() && effects.version >= VERSION_16 {
            self.end_hold_of_caller(agent, effects);
        }
    }

    /// A caller is held with its inner agents, and can get its `Cancelled` only through them. So they are cancelled too.
    fn end_hold_of_caller(&mut self, caller: AgentId, effects: &mut Effects) {
        let inner = self.held_inside(caller);
        let Some(&failed) = inner.last() else { return };
        let Some(member) = self.members().get(failed).filter(|it| !it.is_unwinding) else { return };
        let Some(Wants::Retry(cause)) = member.wants() else { return };
        if let Some(hold) = self.hold_of(cause, failed) {
            self.report_unrepaired(failed, &hold, Cancellation::ByHandle, effects);
        }
        self.change_cancelled_agents(|all| all.extend(&inner));
        effects.cancellations.extend(inner.iter().map(|it| (Some(*it), Cancellation::ByHandle)));
        self.wake(failed, Wakeup::CallerCancelled(caller), effects);
    }

    /// The inner agents with which this caller is held, outermost first. Each is a child of the one before it, and none has
    /// a machine of its own.
    fn held_inside(&self, caller: AgentId) -> Vec<AgentId> {
        let mut paths = vec![Vec::new()];
        while let Some(path) = paths.pop() {
            let parent = path.last().copied().unwrap_or(caller);
            for child in (1..).map(|number| parent.child(number)) {
                let Some(member) = self.members().get(child) else { break };
                if !member.has_mailbox() || self.machines().get(child).is_some() {
                    continue;
                }
                let path = [&path[..], &[child]].concat();
                match &member.waiter {
                    None => paths.push(path),
                    Some(it)
                        if matches!(it.wants, Wants::Retry(_)) && !path.contains(&it.machine) =>
                    {
                        return path;
                    }
                    Some(_) => {}
                }
            }
        }
        Vec::new()
    }

    /// The cancellation that ends the agent's hold, if any does.
    pub(super) fn interruption_of_hold(
        &self,
        agent: AgentId,
        effects: &Effects,
    ) -> Option<Cancellation> {
        let is_spared = effects.version >= VERSION_16
            && self.members().get(agent).is_some_and(|it| it.is_unwinding);
        self.cancellation_of(agent).filter(|it| it.of_launch().is_some() || !is_spared)
    }

    /// For a hold that a cancellation ends. If that is the program's own, the owner has not given the hold up, and must still
    /// learn of the failure.
    pub(super) fn report_unrepaired(
        &mut self,
        agent: AgentId,
        hold: &Hold,
        by: Cancellation,
        effects: &mut Effects,
    ) {
        let is_programs = matches!(
            by,
            Cancellation::ByHandle | Cancellation::MainCancelled | Cancellation::MainFailed
        );
        if is_programs && effects.version >= VERSION_16 {
            self.file_failure(Report { agent, ..hold.report.clone() }, effects);
        }
    }

    /// For an agent that has ended. Returns whether it was cancelled through its handle.
    pub(super) fn end_cancellation_of(&mut self, agent: AgentId, effects: &mut Effects) -> bool {
        let was_cancelled = self.is_agent_cancelled(agent);
        if was_cancelled {
            self.change_cancelled_agents(|all| _ = all.remove(&agent));
            effects.ended_cancellations.push(agent);
        }
        was_cancelled
    }
}
