//! The held agents of a launch, as its home knows them. See `agent/hold.rs`.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, ProgramHash, program_named_in};

use super::launch::{Effects, Launch, LaunchOption};
use super::mailbox::Wants;
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::hold::{Hold, Release};
use crate::agent::post::Address;
use crate::agent::resident::Wakeup;
use crate::command::failure_groups::CauseId;
use crate::command::hold::{
    Detail, HeldAgent, HeldLaunch, LaunchRetry, Selection, Values, values_bytes,
};
use crate::command::view::Failed;
use crate::common::version::VERSION_14;
use crate::ids::{AgentId, Name};

/// A description of a held launch has the reports on at most this many agents.
const REPORTS_MAX: usize = 64;
const EARLIER_REQUESTS_MAX: usize = 1000;
const VALUES_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    /// Each with its number. A retry names the newest hold that it means, so a late copy of it ends no later one.
    all: BTreeMap<(CauseId, AgentId), (u64, Arc<Hold>)>,
    last_number: u64,
    /// The request that last retried the launch. A client that repeats it does not retry the launch again.
    last_request: Option<u64>,
    bytes: usize,
}

/// A hold that has begun or ended, for the batch's index.
pub struct HoldNews {
    pub cause: CauseId,
    pub has_begun: bool,
    /// The launch has no other hold with this cause.
    pub is_only_of_cause: bool,
    /// It has no other at all.
    pub is_only: bool,
}

impl Holds {
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    fn first_of(&self, cause: CauseId) -> Option<&Hold> {
        let mut holds = self.all.range((cause, AgentId(0))..=(cause, AgentId(u128::MAX)));
        holds.next().map(|(_, (_, hold))| &**hold)
    }

    /// For a hold that is not listed at the moment.
    fn news(&self, cause: CauseId, has_begun: bool) -> HoldNews {
        let is_only_of_cause = self.first_of(cause).is_none();
        HoldNews { cause, has_begun, is_only_of_cause, is_only: self.all.is_empty() }
    }
}

impl Launch {
    pub fn is_held(&self) -> bool {
        self.holds.as_ref().is_some_and(|holds| !holds.all.is_empty())
    }

    pub(super) fn all_holds(&self) -> impl Iterator<Item = &Arc<Hold>> {
        self.holds.iter().flat_map(|holds| holds.all.values()).map(|(_, hold)| hold)
    }

    pub(super) fn hold_of(&self, cause: CauseId, agent: AgentId) -> Option<Arc<Hold>> {
        Some(self.holds.as_ref()?.all.get(&(cause, agent))?.1.clone())
    }

    /// The holds that are selected, in the order of their causes, each with its number.
    pub(crate) fn selected_holds<'a>(
        &'a self,
        selection: &'a Selection,
    ) -> impl Iterator<Item = (CauseId, u64, &'a Arc<Hold>)> {
        let is_new = |it: &&Holds| {
            selection.request.is_none_or(|request| {
                it.last_request != Some(request)
                    && !self.options.contains(&LaunchOption::RetriedBy(request))
            })
        };
        let all = self.holds.as_deref().filter(is_new).into_iter().flat_map(|holds| &holds.all);
        all.map(|((cause, _), (number, hold))| (*cause, *number, hold))
            .filter(|(.., hold)| selection.has_error(&hold.report.failure.kind))
    }

    /// The agents that this retry would resume.
    pub(crate) fn agents_to_retry(
        &self,
        selection: &Selection,
        retry: &LaunchRetry,
    ) -> Vec<AgentId> {
        let holds = self.selected_holds(selection).filter(|(_, number, _)| *number <= retry.number);
        holds.map(|(.., hold)| hold.report.agent).collect()
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    pub(crate) fn example_of_hold(&self, id: &Name, cause: CauseId) -> Option<Failed> {
        let report = &self.holds.as_ref()?.first_of(cause)?.report;
        Some(Failed::new(
            id.clone(),
            report,
            self.members().get(report.agent)?.waiter.as_ref()?.since,
        ))
    }

    pub(super) fn address_of(&self, agent: AgentId) -> Option<Address> {
        Some(self.members().get(agent)?.waiter.as_ref()?.address)
    }

    /// Returns `None` if no hold is selected.
    pub(crate) fn describe_holds(
        &self,
        id: &Name,
        selection: &Selection,
        detail: Detail,
    ) -> Option<HeldLaunch> {
        let mut holds = Vec::from_iter(self.selected_holds(selection).map(|it| (it.1, it.2)));
        holds.sort_unstable_by_key(|(number, it)| (it.report.agent != AgentId::FIRST, *number));
        let in_full = detail == Detail::Reports;
        let shown = holds.iter().take(if in_full { REPORTS_MAX } else { 1 });
        let agents = shown.filter_map(|(_, hold)| {
            Some(HeldAgent { address: self.address_of(hold.report.agent)?, hold: Arc::clone(hold) })
        });
        Some(HeldLaunch {
            id: id.clone(),
            number: holds.iter().map(|(number, _)| *number).max()?,
            limits: self.limits,
            has_crossed_a_wait: holds.iter().any(|(_, hold)| hold.has_crossed_a_wait),
            agents: agents.collect(),
            values: if detail == Detail::Values {
                self.values_to_translate()
            } else {
                Ok(Vec::new())
            },
            output: if in_full { self.output_from(0) } else { String::new() },
        })
    }

    /// Changing the code of several machines at once would need a commit across places. With only one, which is held,
    /// nothing that names the old program can come until that hold has ended.
    fn values_to_translate(&self) -> Result<Values, String> {
        let values = self.values().collect();
        let obstacle = if self.machines.count() > 1 {
            "it has other living agents or servers"
        } else if self.messages().any(|(_, message)| program_named_in(&message).is_some()) {
            "messages from its agents wait in a mailbox"
        } else if self.counts.failures > 0 {
            "one of its agents has failed for good"
        } else if self.members().iter().any(|(_, it)| matches!(it.end, Some(Answer::Failed(..)))) {
            "one of its agents was cancelled with what it had been lent"
        } else if values_bytes(&values) > VALUES_BYTES_MAX {
            "its children have returned over 16 MiB"
        } else {
            return Ok(values);
        };
        Err(format!("{obstacle}, so it cannot take new code"))
    }
}

impl LaunchMut<'_> {
    pub(super) fn begin_hold(&mut self, agent: AgentId, hold: Arc<Hold>, effects: &mut Effects) {
        let (holds, cause) =
            (self.holds.get_or_insert_default(), CauseId::of(&hold.report.failure));
        effects.holds.push(holds.news(cause, true));
        holds.bytes += hold.report.size_bytes();
        holds.last_number += 1;
        holds.all.insert((cause, agent), (holds.last_number, hold));
    }

    /// Forgets the agent's hold, if that is the wait which has ended.
    pub(super) fn end_hold(&mut self, agent: AgentId, wanted: Wants, effects: &mut Effects) {
        if let Wants::Retry(cause) = wanted
            && let Some(holds) = &mut self.holds
            && let Some((_, hold)) = holds.all.remove(&(cause, agent))
        {
            holds.bytes = holds.bytes.saturating_sub(hold.report.size_bytes());
            effects.holds.push(holds.news(cause, false));
        }
    }

    fn change_program(&mut self, program: ProgramHash, values: Values) {
        self.program = program;
        for (agent, value) in values {
            self.members_mut().update(agent, |member| member.end = Some(Answer::Parcel(value)));
        }
        // These are only messages to agents that had returned, and a report can show those of only one program.
        if self.leftovers.take().is_some() {
            self.leftovers().is_partial = true;
        }
    }

    pub(crate) fn retry(
        &mut self,
        selection: &Selection,
        retry: LaunchRetry,
        wakeup: fn(Box<Release>) -> Wakeup,
        version: u8,
        effects: &mut Effects,
    ) {
        for agent in self.agents_to_retry(selection, &retry) {
            self.wake(agent, wakeup(Box::new(retry.release.clone())), effects);
        }
        self.limits = retry.release.limits;
        if let Some(program) = retry.release.program().filter(|_| !self.is_cancelled()) {
            self.change_program(program, retry.values);
        }
        let last = &mut self.holds.get_or_insert_default().last_request;
        if let Some(earlier) = std::mem::replace(last, selection.request)
            && version >= VERSION_14
        {
            if self.options.len() >= EARLIER_REQUESTS_MAX {
                let is_request = |it: &mut _| matches!(it, LaunchOption::RetriedBy(_));
                let _oldest = self.options.extract_if(.., is_request).next();
            }
            self.options.push(LaunchOption::RetriedBy(earlier));
        }
    }
}
