//! The *parts* of launch records: whatever a launch can have very many or very much of.
//!
//! Each child, message and report has a key of its own, which begins with its launch's number. So a flush writes only
//! those that have changed, and only those in use are in memory. The record itself keeps `main`, short arguments and the
//! newest output, which is all that most launches ever have.

use std::borrow::Cow;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::launch::{Correspondent, Launch};
use super::mailbox::{Member, Parcel};
use crate::agent::output::Printed;
use crate::agent::report::Report;
use crate::ids::AgentId;
use crate::store::key::Key;
use crate::store::map::{Map, Value};

/// Arguments and output leave the record once they are larger than this.
const TEXT_BYTES_MAX: usize = 4 << 10;
/// A map keeps a list of the groups that it has dropped, so a smaller group is deleted key by key.
const DROPPED_KEYS_MIN: u64 = 64;

type ByAgent<V> = Map<(u64, AgentId), Arc<V>>;
/// By receiver and position.
pub type Parcels = Map<(u64, (AgentId, u64)), Parcel>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parts {
    last_number: u64,
    pub(super) members: ByAgent<Member>,
    pub(super) machines: ByAgent<Correspondent>,
    pub(super) messages: Parcels,
    pub(super) calls: Parcels,
    /// By the order in which they came.
    pub(super) failures: Map<(u64, u64), Arc<Report>>,
    /// By where each ends in the launch's output.
    pub(super) output: Map<(u64, u64), Arc<Printed>>,
    pub(super) arguments: Map<u64, Bytes>,
}

/// What a record knows of its parts, apart from its agents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartCounts {
    pub number: u64,
    pub messages: u64,
    pub calls: u64,
    pub failures: u64,
    /// The length of the text, and the size of the values that hold it.
    pub output_length: usize,
    pub output_bytes: usize,
    pub argument_bytes: usize,
}

/// A record's share of something that each agent has: the one of `main`, and a count of the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster<V> {
    pub(super) first: Option<Arc<V>>,
    others: u64,
}

/// A launch record together with its parts.
#[derive(Clone, Copy)]
pub struct Whole<R, P> {
    pub(super) record: R,
    pub(super) parts: P,
}

pub type LaunchRef<'a> = Whole<&'a Launch, &'a Parts>;
pub type LaunchMut<'a> = Whole<&'a mut Launch, &'a mut Parts>;

/// A roster together with the map that has the others.
pub struct Agents<R, M> {
    number: u64,
    roster: R,
    map: M,
}

impl Value for Report {
    fn memory_bytes(&self) -> usize {
        self.size_bytes() + self.saved_bytes()
    }
}

impl Value for Printed {
    fn memory_bytes(&self) -> usize {
        self.size_bytes()
    }
}

impl Value for Bytes {
    fn memory_bytes(&self) -> usize {
        self.len()
    }
}

impl Parts {
    pub(super) fn new_counts(&mut self) -> PartCounts {
        self.last_number += 1;
        PartCounts { number: self.last_number, ..PartCounts::default() }
    }

    /// Call this once they have been opened. It spares later launches a search of the base for each new agent.
    pub fn set_greatest_keys(&mut self) {
        self.members.set_greatest_key((self.last_number, AgentId(u128::MAX)));
        self.machines.set_greatest_key((self.last_number, AgentId(u128::MAX)));
    }
}

impl<V> Roster<V> {
    pub fn count(&self) -> u64 {
        u64::from(self.first.is_some()) + self.others
    }
}

impl<'a, V: Value> Agents<&'a Roster<V>, &'a ByAgent<V>> {
    pub fn get(&self, agent: AgentId) -> Option<&'a V> {
        match agent {
            AgentId::FIRST => self.roster.first.as_deref(),
            _ if self.roster.others == 0 => None,
            _ => self.map.get(&(self.number, agent)).map(Arc::as_ref),
        }
    }

    /// In the order of their ids. They do not stay in memory.
    pub fn starting_at(
        &self,
        from: AgentId,
    ) -> impl Iterator<Item = (AgentId, Cow<'a, Arc<V>>)> + use<'a, V> {
        let first = self.roster.first.as_ref().filter(|_| from == AgentId::FIRST);
        let others = (self.roster.others > 0).then(|| self.map.group(self.number, from));
        first.map(|it| (from, Cow::Borrowed(it))).into_iter().chain(others.into_iter().flatten())
    }

    pub fn iter(&self) -> impl Iterator<Item = (AgentId, Cow<'a, Arc<V>>)> + use<'a, V> {
        self.starting_at(AgentId::FIRST)
    }

    pub fn those_that(&self, test: impl Fn(&V) -> bool) -> Vec<AgentId> {
        self.iter().filter(|(_, it)| test(it)).map(|(agent, _)| agent).collect()
    }
}

impl<V: Value + Default> Agents<&mut Roster<V>, &mut ByAgent<V>> {
    /// Changes the agent's value, if it has one.
    pub fn update<T>(&mut self, agent: AgentId, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        let change = |value: &mut Arc<V>| change(Arc::make_mut(value));
        match agent {
            AgentId::FIRST => self.roster.first.as_mut().map(change),
            _ if self.roster.others == 0 => None,
            _ => self.map.update(&(self.number, agent), change),
        }
    }

    /// Changes the agent's value, which begins as the default.
    pub fn upsert(&mut self, agent: AgentId, change: impl FnOnce(&mut V)) {
        let mut change = Some(change);
        self.update(agent, |value| change.take().map(|change| change(value)));
        let Some(change) = change else { return };
        let mut value = V::default();
        change(&mut value);
        if agent == AgentId::FIRST {
            self.roster.first = Some(Arc::new(value));
        } else {
            self.roster.others += 1;
            self.map.insert_new((self.number, agent), Arc::new(value));
        }
    }

    pub fn remove(&mut self, agent: AgentId) {
        match agent {
            AgentId::FIRST => self.roster.first = None,
            _ => self.roster.others -= u64::from(self.map.remove(&(self.number, agent)).is_some()),
        }
    }
}

impl<R: Deref<Target = Launch>, P> Deref for Whole<R, P> {
    type Target = Launch;

    fn deref(&self) -> &Launch {
        &self.record
    }
}

impl DerefMut for LaunchMut<'_> {
    fn deref_mut(&mut self) -> &mut Launch {
        self.record
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    pub(super) fn members(&self) -> Agents<&Roster<Member>, &ByAgent<Member>> {
        Agents { number: self.counts.number, roster: &self.members, map: &self.parts.members }
    }

    pub(super) fn machines(&self) -> Agents<&Roster<Correspondent>, &ByAgent<Correspondent>> {
        Agents { number: self.counts.number, roster: &self.machines, map: &self.parts.machines }
    }

    pub fn arguments(&self) -> Bytes {
        match self.counts.argument_bytes {
            0 => self.short_arguments.clone(),
            _ => self.parts.arguments.read(&self.counts.number).unwrap_or_default(),
        }
    }

    /// The reports on the agents other than `main`, in the order in which they came.
    pub fn failures(&self) -> impl Iterator<Item = Report> {
        (0..self.counts.failures).filter_map(|position| self.failure(position))
    }

    pub fn failure(&self, position: u64) -> Option<Report> {
        self.parts.failures.read(&(self.counts.number, position)).map(Arc::unwrap_or_clone)
    }

    /// The output that has left the record, and ends after this byte.
    fn earlier_output(&self, from: usize) -> impl Iterator<Item = (u64, Cow<'_, Arc<Printed>>)> {
        let parts = || self.parts.output.group(self.counts.number, from as u64 + 1);
        (from < self.counts.output_length).then(parts).into_iter().flatten()
    }

    /// What readers may see of the output so far, from this byte on.
    pub fn output_from(&self, from: usize) -> String {
        let mut text = String::new();
        self.earlier_output(from).for_each(|(_, part)| text += &part.text);
        let start = self.counts.output_length - text.len();
        text += self.newest_output.streamed();
        text.get(from.saturating_sub(start)..).unwrap_or_default().to_owned()
    }

    pub(super) fn all_output(&self) -> Printed {
        let mut all = Printed::default();
        all.text.reserve_exact(self.counts.output_length + self.newest_output.text.len());
        self.earlier_output(0).for_each(|(_, part)| all.extend(&part));
        all.extend(&self.newest_output);
        all
    }
}

impl LaunchMut<'_> {
    pub(crate) fn members_mut(&mut self) -> Agents<&mut Roster<Member>, &mut ByAgent<Member>> {
        let (number, map) = (self.record.counts.number, &mut self.parts.members);
        Agents { number, roster: &mut self.record.members, map }
    }

    pub(crate) fn machines_mut(
        &mut self,
    ) -> Agents<&mut Roster<Correspondent>, &mut ByAgent<Correspondent>> {
        let (number, map) = (self.record.counts.number, &mut self.parts.machines);
        Agents { number, roster: &mut self.record.machines, map }
    }

    pub(super) fn store_failure(&mut self, report: Report) {
        let key = (self.counts.number, self.counts.failures);
        self.parts.failures.insert_new(key, Arc::new(report));
        self.counts.failures += 1;
    }

    /// Moves long texts out of the record. After a loss the output stays, because all of it may have to be reordered.
    pub(super) fn store_long_texts(&mut self) {
        let Launch { counts, short_arguments, newest_output, .. } = &mut *self.record;
        if short_arguments.len() > TEXT_BYTES_MAX {
            counts.argument_bytes = short_arguments.len();
            self.parts.arguments.insert_new(counts.number, std::mem::take(short_arguments));
        }
        if newest_output.size_bytes() > TEXT_BYTES_MAX && newest_output.losses.is_none() {
            counts.output_length += newest_output.text.len();
            counts.output_bytes += newest_output.size_bytes();
            let key = (counts.number, counts.output_length as u64);
            self.parts.output.insert_new(key, Arc::new(std::mem::take(newest_output)));
        }
    }

    /// Brings all of the output back into the record.
    pub(super) fn all_output_mut(&mut self) -> &mut Printed {
        if self.counts.output_length > 0 {
            self.newest_output = self.all_output();
            for end in Vec::from_iter(self.earlier_output(0).map(|(end, _)| end)) {
                self.parts.output.remove(&(self.record.counts.number, end));
            }
            (self.counts.output_length, self.counts.output_bytes) = (0, 0);
        }
        &mut self.newest_output
    }

    /// The record must then be dropped, or replaced by one with new counts.
    pub(super) fn drop_parts(&mut self) {
        let Whole { record: Launch { counts, members, machines, .. }, parts } = self;
        drop_group(&mut parts.members, counts.number, members.others);
        drop_group(&mut parts.machines, counts.number, machines.others);
        drop_group(&mut parts.messages, counts.number, counts.messages);
        drop_group(&mut parts.calls, counts.number, counts.calls);
        drop_group(&mut parts.failures, counts.number, counts.failures);
        drop_group(&mut parts.output, counts.number, (counts.output_bytes / TEXT_BYTES_MAX) as u64);
        if counts.argument_bytes > 0 {
            parts.arguments.remove(&counts.number);
        }
    }
}

/// The group has at most `count` keys.
fn drop_group<K: Key + Default, V: Value>(map: &mut Map<(u64, K), V>, group: u64, count: u64) {
    if count >= DROPPED_KEYS_MIN {
        map.drop_group(group, count);
    } else if count > 0 {
        let keys = map.group(group, K::default()).take(count as usize).map(|(key, _)| key);
        Vec::from_iter(keys).into_iter().for_each(|key| _ = map.remove(&(group, key)));
    }
}
