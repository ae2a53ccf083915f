//! Searching one batch at one home. `command/search.rs` has the protocol.

use std::ops::Range;
use std::sync::Arc;

use super::mailbox::Wants;
use super::outcomes::{OutcomeList, OutcomeStore};
use super::{Home, Launch, Loss};
use crate::agent::particulars::Particulars;
use crate::agent::report::{Outcome, outcome_bytes};
use crate::command::search::{Filter, Match, Matches, Progression, Scope, Search};
use crate::common::sizes;
use crate::ids::{Era, Name, Timestamp};
use crate::store::map::{Map, Value};

/// One page reads about this much, which takes some milliseconds, and gives about this much.
const READ_BYTES_MAX: usize = 4 << 20;
const FOUND_BYTES_MAX: usize = 256 << 10;

/// A search with its own copy of the batch, so that a worker thread can run it.
pub struct PendingSearch {
    search: Search,
    records: Map<(u64, Name), Arc<Launch>>,
    store: OutcomeStore,
    /// It is `None` if the home has no such batch.
    list: Option<OutcomeList>,
    shown: u64,
    lacks_some: bool,
    began: Option<Timestamp>,
    last_ended: Option<Timestamp>,
    is_stand_in: bool,
    era: Era,
}

#[derive(Default)]
struct Page {
    launches: Vec<Match>,
    read_bytes: usize,
    found_bytes: usize,
    /// A launch may or may not have started in time, and that has been lost with its home.
    has_doubt: bool,
}

impl Home {
    pub fn prepare_search(&self, search: Search) -> PendingSearch {
        let batch = self.batch(&search.batch);
        PendingSearch {
            records: self.records.clone(),
            store: self.outcome_store.clone(),
            list: batch.map(|it| it.outcomes),
            shown: batch.map_or(0, |it| it.shown),
            lacks_some: batch.is_some_and(|it| !it.awaited.is_empty()),
            began: batch.and_then(|it| it.began),
            last_ended: batch.and_then(|it| it.last_ended),
            is_stand_in: self.loss != Loss::None,
            era: self.era,
            search,
        }
    }
}

impl PendingSearch {
    pub fn run(self) -> Matches {
        let mut page = Page::default();
        let rest = self.list.and_then(|list| match &self.search.scope {
            Scope::Id(id) => {
                self.look_up(list, id, &mut page);
                None
            }
            Scope::Records(first) => self.read_records(list, first, &mut page).map(Scope::Records),
            Scope::Outcomes(at) => {
                self.read_outcomes(list, at.clone(), &mut page).map(Scope::Outcomes)
            }
        });
        let outcomes = self.list.map_or(0, |it| it.len());
        Matches {
            launches: page.launches,
            rest,
            outcomes,
            lacks_some: self.lacks_some || page.has_doubt,
            era: self.era,
        }
    }

    fn look_up(&self, list: OutcomeList, id: &Name, page: &mut Page) {
        if let Some(record) = self.records.read(&(list.number, id.clone())) {
            self.consider_record(id, &record, page);
        } else if let Some(position) = self.store.read(list).position(id) {
            self.read_outcomes(list, position..position + 1, page);
        }
    }

    /// Returns the id to go on from.
    fn read_records(&self, list: OutcomeList, first: &Name, page: &mut Page) -> Option<Name> {
        for (id, record) in self.records.group(list.number, first.clone()) {
            if page.is_full() {
                return Some(id);
            }
            self.consider_record(&id, &record, page);
        }
        None
    }

    /// Returns the positions that are left.
    fn read_outcomes(
        &self,
        list: OutcomeList,
        at: Range<u64>,
        page: &mut Page,
    ) -> Option<Range<u64>> {
        for (position, outcome) in at.clone().zip(self.store.read(list).starting_at(at.start)) {
            page.read_bytes += outcome_bytes(&outcome);
            let is_shown = position < self.shown;
            if self.admits(outcome.status(is_shown), outcome.particulars(), false, page) {
                page.add(outcome.to_match(position, is_shown));
            }
            if page.is_full() {
                return Some(position + 1..at.end).filter(|rest| !rest.is_empty());
            }
        }
        None
    }

    fn consider_record(&self, id: &Name, record: &Launch, page: &mut Page) {
        page.read_bytes += record.memory_bytes();
        if self.admits(record.status(), record.particulars(), record.is_receiving(), page) {
            page.add(record.to_match(id));
        }
    }

    fn admits(
        &self,
        status: Progression,
        of: Option<&Particulars>,
        is_receiving: bool,
        page: &mut Page,
    ) -> bool {
        let filter @ Filter { labels, since, .. } = &self.search.filter;
        let has_label = |(key, value): &(String, String)| {
            of.is_some_and(|it| it.labels.iter().any(|pair| pair == (key, value)))
        };
        let passes_the_rest = filter.admits(status)
            && (is_receiving || !filter.is_receiving)
            && labels.iter().all(has_label);
        match of.and_then(|it| it.started_at) {
            _ if !passes_the_rest || since.is_none() => passes_the_rest,
            None if self.is_stand_in => {
                let has_ended = matches!(status, Progression::Done | Progression::Failed);
                let ended_at = of.and_then(|it| it.ended_at).or(self.last_ended);
                page.has_doubt |= !has_ended || ended_at >= *since;
                false
            }
            // A launch from before version 15 is at least no older than its batch.
            started_at => started_at.or(self.began) >= *since,
        }
    }
}

impl Page {
    fn add(&mut self, launch: Match) {
        self.found_bytes += sizes::PARTICULARS + launch.id.len() + launch.labels.size_bytes();
        self.launches.push(launch);
    }

    fn is_full(&self) -> bool {
        self.read_bytes >= READ_BYTES_MAX || self.found_bytes >= FOUND_BYTES_MAX
    }
}

impl Launch {
    fn status(&self) -> Progression {
        if self.is_held() { Progression::Held } else { Progression::Running }
    }

    /// A message that comes ends the wait at once, so the mailbox is empty.
    fn is_receiving(&self) -> bool {
        let wants = self.members.first.as_ref().and_then(|main| main.wants());
        matches!(wants, Some(Wants::Message { .. }))
    }

    pub(super) fn to_match(&self, id: &Name) -> Match {
        Match::new(id, self.status(), self.particulars(), None)
    }
}

impl Outcome {
    /// A launch counts as running until its outcome is shown.
    fn status(&self, is_shown: bool) -> Progression {
        match self.result {
            _ if !is_shown => Progression::Running,
            Ok(_) => Progression::Done,
            Err(_) => Progression::Failed,
        }
    }

    pub(super) fn to_match(&self, position: u64, is_shown: bool) -> Match {
        Match::new(&self.id, self.status(is_shown), self.particulars(), Some(position))
    }
}

impl Match {
    pub(super) fn new(
        id: &Name,
        status: Progression,
        of: Option<&Particulars>,
        position: Option<u64>,
    ) -> Match {
        let has_ended = matches!(status, Progression::Done | Progression::Failed);
        Match {
            id: id.clone(),
            status,
            labels: of.map(|it| it.labels.clone()).unwrap_or_default(),
            started_at: of.and_then(|it| it.started_at),
            ended_at: of.and_then(|it| it.ended_at).filter(|_| has_ended),
            position,
        }
    }
}
