//! A home's lists of outcomes: one for each batch, and one for each list that it witnesses. A list only grows, and no
//! outcome in it ever changes.
//!
//! The whole states of failed agents lie apart from their outcomes, because they are large and seldom read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::SavedState;

use crate::agent::leftovers::Leftovers;
use crate::agent::report::{Outcome, Report, outcome_bytes};
use crate::common::sizes;
use crate::ids::Name;
use crate::store::map::{Map, Value};

/// The entries of all the lists, by the list's number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutcomeStore {
    lists_made: u64,
    pub(super) filed: Map<(u64, u64), Filed>,
    pub(super) states: Map<(u64, u64), Arc<States>>,
    pub(super) positions: Map<(u64, Name), u64>,
}

/// What the header has of one list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutcomeList {
    /// No other list of its home ever has it.
    pub number: u64,
    len: u64,
    with_states: u64,
    checksum: u32,
    bytes: usize,
}

/// One list, for reading.
#[derive(Clone, Copy)]
pub struct Outcomes<'a> {
    store: &'a OutcomeStore,
    list: OutcomeList,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filed {
    #[serde(with = "crate::store::compressed")]
    outcome: Arc<Outcome>,
    /// The size of its whole states, if it has any.
    states_bytes: Option<usize>,
    /// That of the outcomes before it.
    checksum: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct States {
    /// One for each of [`Outcome::reports`].
    saved: Vec<Option<Box<SavedState>>>,
    leftovers: Option<Arc<Leftovers>>,
    bytes: usize,
}

impl Value for Filed {
    fn memory_bytes(&self) -> usize {
        outcome_bytes(&self.outcome)
    }

    fn is_same(&self, other: &Filed) -> bool {
        let Filed { outcome, states_bytes, checksum } = other;
        (self.states_bytes, self.checksum) == (*states_bytes, *checksum)
            && (Arc::ptr_eq(&self.outcome, outcome) || self.outcome == *outcome)
    }
}

impl Value for States {
    fn memory_bytes(&self) -> usize {
        self.bytes
    }
}

impl Value for u64 {
    fn memory_bytes(&self) -> usize {
        0
    }
}

impl OutcomeList {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn stored_bytes(&self) -> usize {
        self.bytes
    }
}

impl OutcomeStore {
    pub fn new_list(&mut self) -> OutcomeList {
        self.lists_made += 1;
        OutcomeList { number: self.lists_made, ..OutcomeList::default() }
    }

    pub fn read(&self, list: OutcomeList) -> Outcomes<'_> {
        Outcomes { store: self, list }
    }

    /// The list must not have an outcome with this id.
    pub fn push(&mut self, list: &mut OutcomeList, mut outcome: Arc<Outcome>) {
        let (key, checksum) = ((list.number, list.len), list.checksum);
        list.bytes += outcome.stored_bytes() + sizes::OUTCOME_ENTRY;
        let has_states =
            outcome.leftovers.is_some() || outcome.reports().any(|it| it.failure.saved.is_some());
        let states_bytes = has_states.then(|| outcome.saved_bytes());
        if let Some(bytes) = states_bytes {
            let outcome = Arc::make_mut(&mut outcome);
            let saved = outcome.reports_mut().map(|it| it.failure.saved.take()).collect();
            let states = States { saved, leftovers: outcome.leftovers.take(), bytes };
            self.states.insert_new(key, Arc::new(states));
            list.with_states += 1;
        }
        let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
        hasher.update(outcome.id.as_bytes());
        hasher.update(b"\n");
        self.positions.insert_new((list.number, outcome.id.clone()), list.len);
        self.filed.insert_new(key, Filed { outcome, states_bytes, checksum });
        (list.len, list.checksum) = (list.len + 1, hasher.finalize());
    }

    /// Takes out the outcomes after the first `count`. It is only for a replica that is being salvaged.
    pub fn split_off(&mut self, list: &mut OutcomeList, count: u64) -> Vec<Arc<Outcome>> {
        let taken = Vec::from_iter(self.read(*list).with_states_from(count));
        (list.checksum, list.len) = (self.read(*list).checksum(count), list.len.min(count));
        for (outcome, position) in taken.iter().zip(count..) {
            list.bytes -= outcome.stored_bytes() + sizes::OUTCOME_ENTRY;
            self.filed.remove(&(list.number, position));
            self.states.remove(&(list.number, position));
            self.positions.remove(&(list.number, outcome.id.clone()));
        }
        taken
    }

    pub fn drop_list(&mut self, list: OutcomeList) {
        self.filed.drop_group(list.number, list.len);
        self.states.drop_group(list.number, list.with_states);
        self.positions.drop_group(list.number, list.len);
    }
}

impl<'a> Outcomes<'a> {
    /// The CRC-32 of the ids of the first `count` outcomes, or of all if there are fewer, each with a newline.
    pub fn checksum(self, count: u64) -> u32 {
        self.filed_from(count).next().map_or(self.list.checksum, |it| it.checksum)
    }

    /// The ids of the outcomes from this position on, in no useful order.
    pub fn ids_from(self, first: u64) -> impl Iterator<Item = Name> + use<'a> {
        let all = self.store.positions.group(self.list.number, Name::default());
        all.filter(move |(_, position)| **position >= first).map(|(id, _)| id)
    }

    pub fn position(self, id: &str) -> Option<u64> {
        let key = (self.list.len > 0).then(|| (self.list.number, id.into()))?;
        self.store.positions.get(&key).copied()
    }

    pub fn contains(self, id: &str) -> bool {
        self.position(id).is_some()
    }

    /// The whole states of failed agents are left out, since they are sent only on request.
    pub fn get(self, id: &str) -> Option<Arc<Outcome>> {
        Some(self.store.filed.get(&(self.list.number, self.position(id)?))?.outcome.clone())
    }

    fn states(self, id: &str) -> Option<&'a States> {
        Some(self.store.states.get(&(self.list.number, self.position(id)?))?)
    }

    pub fn get_with_states(self, id: &str) -> Option<Arc<Outcome>> {
        Some(with_states(self.get(id)?, self.states(id)))
    }

    /// Like `get_with_states`, but only if some agent of the launch has failed.
    pub fn get_with_failures(self, id: &str) -> Option<Arc<Outcome>> {
        self.get_with_states(id).filter(|it| it.reports().next().is_some())
    }

    /// The report on the launch's `main`, or on the failed child at this position, with its whole state.
    pub fn report(self, id: &str, child: Option<usize>) -> Option<Report> {
        let outcome = self.get(id)?;
        let (report, index) = match child {
            None => (&**outcome.result.as_ref().err()?, 0),
            Some(at) => (outcome.failures.get(at)?, at + usize::from(outcome.result.is_err())),
        };
        let mut report = report.clone();
        report.failure.saved = self.states(id).and_then(|it| it.saved.get(index)?.clone());
        Some(report)
    }

    pub fn leftovers(self, id: &str) -> Option<Arc<Leftovers>> {
        self.states(id)?.leftovers.clone()
    }

    fn filed_from(self, position: u64) -> impl Iterator<Item = Filed> + use<'a> {
        let (filed, OutcomeList { number, len, .. }) = (&self.store.filed, self.list);
        // Most readers want the newest outcomes, and a scan would look for them in the base too.
        let is_fresh = position >= len || filed.is_fresh(&(number, position));
        let mut scanned = (!is_fresh).then(|| filed.group(number, position));
        (position..len).map_while(move |position| match &mut scanned {
            Some(scanned) => Some(scanned.next()?.1.into_owned()),
            None => filed.get(&(number, position)).cloned(),
        })
    }

    /// Without the whole states.
    pub fn starting_at(self, position: u64) -> impl Iterator<Item = Arc<Outcome>> + use<'a> {
        self.filed_from(position).map(|it| it.outcome)
    }

    pub fn with_states_from(self, position: u64) -> impl Iterator<Item = Arc<Outcome>> + use<'a> {
        self.with_states_within(position, usize::MAX)
    }

    /// An outcome whose states are larger than `bytes_max` comes without them, and they are not read.
    pub fn with_states_within(
        self,
        position: u64,
        bytes_max: usize,
    ) -> impl Iterator<Item = Arc<Outcome>> + use<'a> {
        self.filed_from(position).zip(position..).map(move |(filed, position)| {
            let wanted = filed.states_bytes.filter(|bytes| *bytes <= bytes_max);
            let states = wanted.and_then(|_| self.store.states.read(&(self.list.number, position)));
            with_states(filed.outcome, states.as_deref())
        })
    }
}

fn with_states(mut outcome: Arc<Outcome>, states: Option<&States>) -> Arc<Outcome> {
    if let Some(States { saved, leftovers, .. }) = states {
        let whole = Arc::make_mut(&mut outcome);
        whole.leftovers.clone_from(leftovers);
        whole.reports_mut().zip(saved).for_each(|(report, it)| report.failure.saved.clone_from(it));
    }
    outcome
}

impl Outcome {
    pub(crate) fn saved_bytes(&self) -> usize {
        let leftovers = self.leftovers.as_ref().map_or(0, |it| it.size_bytes());
        self.reports().map(Report::saved_bytes).sum::<usize>() + leftovers
    }

    pub(crate) fn stored_bytes(&self) -> usize {
        outcome_bytes(self) + self.saved_bytes()
    }
}
