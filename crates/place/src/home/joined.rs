//! The values of children that have been joined.
//!
//! A `join` may be repeated, so they stay in the store until their launch ends. They take no memory there, and are no part of
//! the launch's share of it (`leader/shares.rs`). So they may be far more than memory holds.
//!
//! They are reported only if `main` is lost. If they are many, each report then only refers to its value, as it does to a
//! state that was left at another place (`state/left.rs`).

use std::ops::Deref;

use bytes::Bytes;
use waypoint_machine::{Answer, SavedState};

use super::launch::{Launch, LaunchOption};
use super::mailbox::Member;
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::report::Report;
use crate::common::sizes;
use crate::common::version::VERSION_16;
use crate::ids::{AgentId, PlaceId};

/// Up to this size they go into the outcome. One record sets about as much aside.
const GATHERED_BYTES_MAX: u64 = 4 << 20;
/// What a report that refers to a value takes. A smaller value always goes into the outcome.
const REPORT_BYTES: usize = sizes::REPORT + 256;

/// How much less the outcome takes if it only refers to the member's value.
fn spared_bytes(member: &Member) -> u64 {
    let value = member.value().filter(|_| member.is_joined());
    value.map_or(0, |it| it.len().saturating_sub(REPORT_BYTES) as u64)
}

impl Launch {
    /// The part of its kept values that no outcome need hold. It leaves out those that were joined before format 16.
    pub fn joined_bytes(&self) -> u64 {
        let bytes = |it: &_| if let LaunchOption::JoinedBytes(it) = it { Some(*it) } else { None };
        self.options.iter().find_map(bytes).unwrap_or(0)
    }

    fn set_joined_bytes(&mut self, bytes: u64) {
        self.options.retain(|it| !matches!(it, LaunchOption::JoinedBytes(_)));
        self.options.extend((bytes > 0).then_some(LaunchOption::JoinedBytes(bytes)));
    }

    pub fn has_joined_much(&self) -> bool {
        self.joined_bytes() > GATHERED_BYTES_MAX
    }

    /// Whether [`LaunchMut::set_values_aside`] must come before the outcome.
    pub fn has_values_to_set_aside(&self) -> bool {
        self.has_joined_much() && self.main_failure().is_some_and(Report::may_be_stale)
    }

    /// How much of the kept values the launch's next move towards an outcome may bring into memory.
    pub(super) fn gathered_value_bytes(&self) -> u64 {
        self.kept_bytes.saturating_sub(self.joined_bytes().saturating_sub(GATHERED_BYTES_MAX))
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    /// Each as the state that a report refers to, from this child on.
    pub fn joined_values(&self, first: AgentId) -> impl Iterator<Item = (AgentId, SavedState)> {
        self.members().starting_at(first).filter(|(_, it)| spared_bytes(it) > 0).filter_map(
            |(agent, it)| {
                let report = self.report_on_value(agent, it.value()?.clone(), PlaceId::default());
                Some((agent, *report.failure.saved?))
            },
        )
    }

    /// A report on each child that has returned, for a replica that sends [`Whole::joined_values`] too if they are many.
    pub fn returned_children(&self, home: PlaceId) -> impl Iterator<Item = Report> {
        self.members().iter().filter_map(move |(agent, member)| {
            Some(match self.has_joined_much() && spared_bytes(&member) > 0 {
                true => self.report_without_value(agent, home),
                false => self.report_on_value(agent, member.value()?.clone(), home),
            })
        })
    }

    /// The report on a child whose value the home has apart from it.
    fn report_without_value(&self, agent: AgentId, home: PlaceId) -> Report {
        let mut report = self.report_on_value(agent, Bytes::new(), home);
        (report.failure.saved, report.is_state_left) = (None, true);
        report
    }
}

impl LaunchMut<'_> {
    pub(super) fn note_joined(&mut self, agent: AgentId, version: u8) {
        let new_bytes = self.members_mut().update(agent, |member| {
            let is_new = !std::mem::replace(&mut member.is_joined, true);
            if is_new { spared_bytes(member) } else { 0 }
        });
        if let Some(bytes @ 1..) = new_bytes.filter(|_| version >= VERSION_16) {
            self.record.set_joined_bytes(self.joined_bytes() + bytes);
        }
    }

    /// Replaces some of the values by reports. The home must keep the states that this returns.
    pub fn set_values_aside(&mut self, home: PlaceId) -> Vec<(AgentId, SavedState)> {
        let (mut values, mut bytes) = (Vec::new(), 0);
        for (agent, saved) in self.joined_values(AgentId::FIRST) {
            bytes += saved.bytes.len() as u64;
            values.push((agent, saved));
            if bytes >= GATHERED_BYTES_MAX {
                break;
            }
        }
        for (agent, _) in &values {
            self.members_mut().update(*agent, |member| member.end = Some(Answer::Done));
            let report = self.report_without_value(*agent, home);
            self.failures_bytes += report.size_bytes() as u64;
            self.store_failure(report);
        }
        self.kept_bytes = self.kept_bytes.saturating_sub(bytes);
        let spared_bytes = bytes - (values.len() * REPORT_BYTES) as u64;
        let left_bytes = self.joined_bytes().saturating_sub(spared_bytes);
        let left_bytes = if values.is_empty() { 0 } else { left_bytes };
        self.set_joined_bytes(left_bytes);
        values
    }
}
