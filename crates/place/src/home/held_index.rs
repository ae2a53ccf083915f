//! A batch's index of its held launches, by which they are counted and found without reading the others.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::holds::HoldNews;
use super::{Batch, Home};
use crate::command::failure_groups::{CAUSES_MAX, CauseId, FailureGroups};
use crate::command::hold::{Detail, HeldCursor, HeldPage, Selection};
use crate::common::version::VERSION_14;
use crate::ids::{LaunchKey, Name};

/// One page looks at no more launches than this, and ends once it has about this size.
const PAGE_LAUNCHES_MAX: usize = 256;
const PAGE_BYTES_MAX: usize = 512 << 10;
const REQUESTS_REMEMBERED_MAX: usize = 256;
const REQUESTS_REMEMBERED_IN_13_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldIndex {
    /// How many agents are held for each cause. None is zero.
    agents: BTreeMap<CauseId, u64>,
    pub launches: u64,
    /// How many holds have ended. A reader that finds this unchanged has missed no launch that was held.
    pub released: u64,
    /// The latest requests, each with the number of launches that it has retried, for when it is repeated.
    requests: VecDeque<(u64, u64)>,
}

impl HeldIndex {
    pub fn retried_by(&self, request: Option<u64>) -> u64 {
        self.requests.iter().find(|it| Some(it.0) == request).map_or(0, |(_, count)| *count)
    }

    pub fn remembers(&self, request: Option<u64>) -> bool {
        self.requests.iter().any(|it| Some(it.0) == request)
    }

    pub fn count_retried(&mut self, request: u64, launches: u64, version: u8) {
        let count = self.retried_by(Some(request)) + launches;
        self.requests.retain(|(each, _)| *each != request);
        self.requests.push_front((request, count));
        self.requests.truncate(if version >= VERSION_14 {
            REQUESTS_REMEMBERED_MAX
        } else {
            REQUESTS_REMEMBERED_IN_13_MAX
        });
    }
}

impl Home {
    pub fn note_hold(&mut self, key: &LaunchKey, news: HoldNews) {
        let HoldNews { cause, has_begun, is_only_of_cause, is_only } = news;
        let Batch { held, outcomes, .. } = self.batch_mut(&key.batch);
        let change = if has_begun { u64::saturating_add } else { u64::saturating_sub };
        let agents = held.agents.entry(cause).or_default();
        *agents = change(*agents, 1);
        if *agents == 0 {
            held.agents.remove(&cause);
        }
        held.launches = change(held.launches, is_only.into());
        held.released += u64::from(!has_begun);
        let entry = (outcomes.number, (cause.0, key.id.clone()));
        match (is_only_of_cause, has_begun) {
            (true, true) => self.held.insert_new(entry, ()),
            (true, false) => _ = self.held.remove(&entry),
            (false, _) => {}
        }
    }

    fn held_from(&self, batch: &Name, (cause, id): HeldCursor) -> impl Iterator<Item = HeldCursor> {
        let list = self.batch(batch).map(|batch| batch.outcomes.number);
        let entries = list.map(|list| self.held.group(list, (cause.0, id)));
        entries.into_iter().flatten().map(|((cause, id), _)| (CauseId(cause), id))
    }

    pub fn held_page(&self, selection: &Selection, from: HeldCursor, detail: Detail) -> HeldPage {
        let Some(Batch { held, .. }) = self.batch(&selection.batch) else {
            return HeldPage::default();
        };
        let (released, retried) = (held.released, held.retried_by(selection.request));
        let (mut page, mut bytes) = (HeldPage { released, retried, ..HeldPage::default() }, 0);
        if let Some(id) = &selection.id {
            let launch = self.whole_launch(&selection.key(id));
            page.launches.extend(launch.and_then(|it| it.describe_holds(id, selection, detail)));
            return page;
        }
        for (count, (cause, id)) in self.held_from(&selection.batch, from).enumerate() {
            if count == PAGE_LAUNCHES_MAX || bytes >= PAGE_BYTES_MAX {
                page.next = Some((cause, id));
                break;
            }
            if let Some(launch) = self.whole_launch(&selection.key(&id))
                && launch.selected_holds(selection).next().is_some_and(|first| first.0 == cause)
                && let Some(described) = launch.describe_holds(&id, selection, detail)
            {
                bytes += described.size_bytes();
                page.launches.push(described);
            }
        }
        page
    }

    /// The batch's failed and held agents, by cause.
    pub fn failure_groups(&self, name: &Name) -> FailureGroups {
        let Some(batch) = self.batch(name) else { return FailureGroups::default() };
        let (mut groups, mut example) = (batch.failure_groups.clone(), None);
        for (count, (&cause, agents)) in batch.held.agents.iter().enumerate() {
            if count <= CAUSES_MAX {
                example =
                    self.held_from(name, (cause, Name::default())).next().and_then(|(_, id)| {
                        let key = LaunchKey { batch: name.clone(), id };
                        self.whole_launch(&key)?.example_of_hold(&key.id, cause)
                    });
            }
            let cause = if count < CAUSES_MAX { cause } else { CauseId::OTHERS };
            example.iter().for_each(|example| groups.entry(cause, example).held += agents);
        }
        groups
    }
}
