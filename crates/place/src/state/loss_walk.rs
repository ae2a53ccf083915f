//! The parts of a loss recovery that visit every launch or outcome, which may be far more than memory holds.
//!
//! From format 16 on, a phase only begins such a *walk*, and is not over until the walk is. The leader takes it on a page at
//! a time, as there is room (`leader/load.rs`).
//!
//! That is safe because each launch is listed and judged by itself, and places always have reached a phase at different
//! times. A fence ends a walk. The next recovery then finds the launches that were left as if their home had not heard the
//! order. Readers never see a stand-in's home half judged, because it stays [`Loss::Judging`](crate::home::Loss).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::options::StateOption;
use super::{Due, Event, State, Stored};
use crate::handoff::outcome_copies::Consignment;
use crate::home::{Home, Launch};
use crate::ids::{LaunchKey, PlaceId};
use crate::store::map::Value;

/// So much of a walk is done in the record that begins it, with no check for room.
const PROMPT_BYTES_MAX: u64 = 64 << 10;
const PAGE_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Walk {
    task: Task,
    /// The home and the launch with which it goes on.
    from: (PlaceId, LaunchKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// A stand-in takes the outcomes of which it was the witness itself.
    TakeOwnCopies,
    List,
    /// The launches whose outcomes may have been read come first, so that those are shown at once.
    JudgeShown {
        latest_loss: PlaceId,
    },
    JudgeAll {
        latest_loss: PlaceId,
    },
}

/// What a walk does next, with about how much that brings into memory.
type Piece = (Subject, u64);

enum Subject {
    Copies(Consignment),
    Launch(PlaceId, LaunchKey),
}

impl State {
    fn walk(&self) -> Option<&Walk> {
        self.options.iter().find_map(|option| {
            if let StateOption::Walk(walk) = option { Some(&**walk) } else { None }
        })
    }

    pub(crate) fn is_walking(&self) -> bool {
        self.walk().is_some()
    }

    pub(super) fn begin_walk(&mut self, task: Task) {
        let first = LaunchKey { batch: Default::default(), id: Default::default() };
        self.set_walk(Walk { task, from: (PlaceId(0), first) });
    }

    fn set_walk(&mut self, walk: Walk) {
        self.drop_walk();
        self.options.push(StateOption::Walk(Box::new(walk)));
    }

    pub(super) fn drop_walk(&mut self) {
        self.options.retain(|it| !matches!(it, StateOption::Walk(_)));
    }

    /// Whether a launch at the home `at` has yet to be judged for the latest loss.
    pub(super) fn is_judgement_due(&self, at: PlaceId, key: &LaunchKey) -> bool {
        !self.loss_recovery.has_begun_judging()
            || (self.is_walking() && !self.has_been_passed(at, key))
    }

    /// Whether the launches are being judged, and the turn of this one is over.
    pub(super) fn has_been_passed(&self, at: PlaceId, key: &LaunchKey) -> bool {
        self.walk().is_some_and(|Walk { task, from }| {
            matches!(task, Task::JudgeAll { .. }) && (at, key) < (from.0, &from.1)
        })
    }

    /// Tests and simulations have a small limit for tables, and so take many pages for a few launches.
    pub(crate) fn prompt_walk_bytes(&self) -> u64 {
        PROMPT_BYTES_MAX.min(self.small_tables_bytes())
    }

    /// The next page of the walk, if there is a walk.
    pub(super) fn page_as_due(&self) -> Option<Due> {
        let walk = self.walk()?;
        let page = self.page(walk, PAGE_BYTES_MAX.min(self.small_tables_bytes()));
        let launch = match page.first() {
            Some((Subject::Launch(_, key), _)) => key.clone(),
            Some((Subject::Copies(it), _)) => {
                LaunchKey { batch: it.list.batch.clone(), id: Default::default() }
            }
            None => walk.from.1.clone(),
        };
        Some(Due { launch, what: Stored::Page, bytes: page.iter().map(|(_, bytes)| bytes).sum() })
    }

    /// The next pieces up to this size, and at least one unless the task is done.
    fn page(&self, walk: &Walk, bytes_max: u64) -> Vec<Piece> {
        if walk.task == Task::TakeOwnCopies {
            let first = self.own_copies().next().and_then(|mut owed| {
                let (_, bytes) = self.fit_to_a_letter(&mut owed)?;
                Some((Subject::Copies(owed), bytes as u64))
            });
            return Vec::from_iter(first);
        }
        let (first_home, first) = &walk.from;
        let has_work = |(_, home): &(_, &Home)| {
            !matches!(walk.task, Task::JudgeShown { .. }) || !home.salvaged.is_empty()
        };
        let all = self.homes.range(first_home..).filter(has_work).flat_map(|(at, home)| {
            home.running_from((at == first_home).then(|| first.clone())).map(|(key, launch)| {
                let bytes = match walk.task {
                    Task::List => launch.listed_bytes(),
                    _ => judged_bytes(home, &key, &launch),
                };
                (Subject::Launch(*at, key), bytes)
            })
        });
        let mut sum = 0;
        let page = all.take_while(|(_, bytes)| {
            let is_first = sum == 0;
            sum += bytes;
            is_first || sum <= bytes_max
        });
        page.collect()
    }

    /// Applies `Change::Walk`.
    pub(super) fn walk_on(&mut self, mut bytes_left: u64, events: &mut Vec<Event>) {
        while let Some(walk) = self.walk() {
            let (task, page) = (walk.task, self.page(walk, bytes_left));
            if page.is_empty() {
                self.end_task(task);
                continue;
            }
            match bytes_left.checked_sub(page.iter().map(|(_, bytes)| bytes).sum()) {
                Some(left) => bytes_left = left,
                None => break,
            }
            self.take_page(task, page, events);
        }
        events.extend(self.page_as_due().map(|due| Event::Due(Box::new(due))));
    }

    fn take_page(&mut self, task: Task, page: Vec<Piece>, events: &mut Vec<Event>) {
        let unstarted: BTreeSet<LaunchKey> = match task {
            Task::List => self.queue.launches().cloned().collect(),
            _ => BTreeSet::new(),
        };
        for (subject, _) in page {
            let (at, key) = match subject {
                Subject::Copies(owed) => return self.take_own_copies(&owed, events),
                Subject::Launch(at, key) => (at, key),
            };
            let next = LaunchKey { id: smol_str::format_smolstr!("{}\0", key.id), ..key.clone() };
            self.set_walk(Walk { task, from: (at, next) });
            match task {
                Task::TakeOwnCopies => {}
                Task::List => self.list_living_agents(at, &key, unstarted.contains(&key)),
                Task::JudgeShown { .. } if !self.may_have_been_shown(at, &key) => {}
                Task::JudgeShown { latest_loss } | Task::JudgeAll { latest_loss } => {
                    self.judge_for_loss(at, &key, latest_loss, events)
                }
            }
        }
    }

    fn end_task(&mut self, task: Task) {
        self.drop_walk();
        match task {
            Task::TakeOwnCopies => self.drop_own_lists(),
            Task::List => {}
            Task::JudgeShown { latest_loss } => self.begin_walk(Task::JudgeAll { latest_loss }),
            Task::JudgeAll { .. } => self.end_judging(),
        }
    }
}

fn judged_bytes(home: &Home, key: &LaunchKey, launch: &Launch) -> u64 {
    let found = home.salvaged.read(key).map_or(0, |it| it.memory_bytes());
    let remains = home.remains.read(key).map_or(0, |it| it.memory_bytes());
    let gathered =
        if home.with_parts(launch).may_be_harmed() { launch.gathered_bytes() } else { 0 };
    (launch.memory_bytes() + found + remains) as u64 + gathered
}
