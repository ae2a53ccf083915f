//! The parts of a loss recovery that visit every launch or outcome, which may be far more than memory holds.
//!
//! From format 16 on, a phase only begins such a *walk*, and is not over until the walk is. The leader takes it on a page at
//! a time, as there is room (`leader/load.rs`).
//!
//! That is safe because each launch is listed and judged by itself, and places always have reached a phase at different
//! times. A fence ends a walk. The next recovery then finds the launches that were left as if their home had not heard the
//! order. Readers never see a stand-in's home half judged, because it stays [`Loss::Judging`](crate::home::Loss).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::options::StateOption;
use super::parked::Outline;
use super::{Due, Event, State, Stored};
use crate::agent::post::{LiveAgent, LiveAgents};
use crate::command::LossRecoveryOrder;
use crate::handoff::outcome_copies::Consignment;
use crate::home::{Home, Launch};
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, ResidentId};
use crate::store::key::Key;
use crate::store::map::Value;

/// So much of a walk is done in the record that begins it, with no check for room.
const PROMPT_BYTES_MAX: u64 = 64 << 10;
const PAGE_BYTES_MAX: u64 = 1 << 20;
/// About what a machine that has been seen takes, here and in a letter.
const SIGHTING_BYTES: u64 = 1 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Walk {
    task: Task,
    from: Position,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// A stand-in takes the outcomes of which it was the witness itself.
    TakeOwnCopies,
    /// Notes the parked agents as alive. One that leaves the store first is noted then.
    Watch,
    List,
    /// Tells the homes what has been seen (`sightings.rs`).
    Report(Arc<LossRecoveryOrder>),
    /// The launches whose outcomes may have been read come first, so that those are shown at once.
    JudgeShown {
        latest_loss: PlaceId,
    },
    JudgeAll {
        latest_loss: PlaceId,
    },
}

/// A launch at a home, and one of its residents or machines. Each task uses the fields that it needs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub home: PlaceId,
    pub launch: LaunchKey,
    pub number: u128,
}

/// What a walk does next.
struct Piece {
    at: Position,
    subject: Subject,
    /// About how much that brings into memory.
    bytes: u64,
}

enum Subject {
    Copies(Consignment),
    Parked(Arc<Outline>),
    Sighting(LiveAgent),
    Launch,
}

impl Default for Position {
    fn default() -> Position {
        Position::of(PlaceId(0), LaunchKey { batch: Name::default(), id: Name::default() })
    }
}

impl Position {
    fn of(home: PlaceId, launch: LaunchKey) -> Position {
        Position { home, launch, number: 0 }
    }
}

impl Key for Position {
    fn write(&self, bytes: &mut Vec<u8>) {
        self.home.write(bytes);
        self.launch.write(bytes);
        self.number.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Position> {
        Key::read(bytes).map(|((home, launch), number)| Position { home, launch, number })
    }
}

impl Piece {
    fn next(&self) -> Position {
        let Position { home, launch, number } = self.at.clone();
        match (&self.subject, number.checked_add(1)) {
            (Subject::Parked(_) | Subject::Sighting(_), Some(number)) => {
                Position { home, launch, number }
            }
            _ => Position::of(
                home,
                LaunchKey { id: smol_str::format_smolstr!("{}\0", launch.id), ..launch },
            ),
        }
    }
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
        self.set_walk(Walk { task, from: Position::default() });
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
            matches!(task, Task::JudgeAll { .. }) && (at, key) < (from.home, &from.launch)
        })
    }

    /// Tests and simulations have a small limit for tables, and so take many pages for a few launches.
    pub(crate) fn prompt_walk_bytes(&self) -> u64 {
        PROMPT_BYTES_MAX.min(self.small_tables_bytes())
    }

    /// Whether the letters of the last page have yet to arrive. No account has their true size.
    pub(crate) fn awaits_letters_of_walk(&self) -> bool {
        self.walk().is_some_and(|it| matches!(it.task, Task::Report(_)))
            && !self.has_reached_marks()
    }

    /// The next page of the walk, if there is a walk.
    pub(super) fn page_as_due(&self) -> Option<Due> {
        let walk = self.walk()?;
        let page = self.page(walk, PAGE_BYTES_MAX.min(self.small_tables_bytes()));
        let launch = page.first().map_or(&walk.from, |it| &it.at).launch.clone();
        Some(Due { launch, what: Stored::Page, bytes: page.iter().map(|it| it.bytes).sum() })
    }

    /// The next pieces up to this size, and at least one unless the task is done.
    fn page(&self, Walk { task, from }: &Walk, bytes_max: u64) -> Vec<Piece> {
        let pieces: Box<dyn Iterator<Item = Piece>> = match task {
            Task::TakeOwnCopies => Box::new(self.own_copies().take(1).filter_map(|mut owed| {
                let (id, bytes) = self.fit_to_a_letter(&mut owed)?;
                let at =
                    Position::of(owed.list.home, LaunchKey { batch: owed.list.batch.clone(), id });
                Some(Piece { at, subject: Subject::Copies(owed), bytes: bytes as u64 })
            })),
            Task::Watch => {
                let first = (from.launch.clone(), ResidentId(from.number as u64));
                Box::new(self.residents.parked.starting_at(Some(first)).map(|(id, outline)| {
                    let launch = outline.resident.terms.launch.clone();
                    let at = Position { home: from.home, launch, number: id.0.into() };
                    Piece { at, subject: Subject::Parked(outline), bytes: SIGHTING_BYTES }
                }))
            }
            Task::Report(_) => Box::new(self.sightings_from(from.clone()).map(|(at, it)| Piece {
                at,
                subject: Subject::Sighting(it),
                bytes: SIGHTING_BYTES,
            })),
            _ => Box::new(self.launches_from(task, from)),
        };
        let mut sum = 0;
        let page = pieces.take_while(|it| {
            let is_first = sum == 0;
            sum += it.bytes;
            is_first || sum <= bytes_max
        });
        page.collect()
    }

    fn launches_from(&self, task: &Task, from: &Position) -> impl Iterator<Item = Piece> {
        let has_work = move |(_, home): &(_, &Home)| {
            !matches!(task, Task::JudgeShown { .. }) || !home.salvaged.is_empty()
        };
        self.homes.range(from.home..).filter(has_work).flat_map(move |(at, home)| {
            home.running_from((*at == from.home).then(|| from.launch.clone())).map(
                move |(key, launch)| {
                    let bytes = match task {
                        Task::List => launch.listed_bytes(),
                        _ => judged_bytes(home, &key, &launch),
                    };
                    Piece { at: Position::of(*at, key), subject: Subject::Launch, bytes }
                },
            )
        })
    }

    /// Applies `Change::Walk`.
    pub(super) fn walk_on(&mut self, mut bytes_left: u64, events: &mut Vec<Event>) {
        while let Some(walk) = self.walk() {
            let (task, page) = (walk.task.clone(), self.page(walk, bytes_left));
            let Some(from) = page.last().map(Piece::next) else {
                self.end_task(task, events);
                continue;
            };
            match bytes_left.checked_sub(page.iter().map(|it| it.bytes).sum()) {
                Some(left) => bytes_left = left,
                None => break,
            }
            self.take_page(&task, page, events);
            self.set_walk(Walk { task, from });
        }
        events.extend(self.page_as_due().map(|due| Event::Due(Box::new(due))));
    }

    fn take_page(&mut self, task: &Task, page: Vec<Piece>, events: &mut Vec<Event>) {
        let unstarted: BTreeSet<LaunchKey> = match task {
            Task::List => self.queue.launches().cloned().collect(),
            _ => BTreeSet::new(),
        };
        let mut seen = BTreeMap::<_, LiveAgents>::new();
        for Piece { at: Position { home, launch, number }, subject, .. } in page {
            match (subject, task) {
                (Subject::Copies(owed), _) => self.take_own_copies(&owed, events),
                (Subject::Parked(it), _) => self.loss_recovery.notice_parked(&it.resident),
                (Subject::Sighting(it), _) => {
                    _ = seen.entry((launch, home)).or_default().insert(AgentId(number), it)
                }
                (Subject::Launch, Task::JudgeShown { .. })
                    if !self.may_have_been_shown(home, &launch) => {}
                (
                    Subject::Launch,
                    Task::JudgeShown { latest_loss } | Task::JudgeAll { latest_loss },
                ) => self.judge_for_loss(home, &launch, *latest_loss, events),
                (Subject::Launch, _) => {
                    self.list_living_agents(home, &launch, unstarted.contains(&launch))
                }
            }
        }
        if let Task::Report(order) = task {
            self.report(order, seen, events);
        }
    }

    fn end_task(&mut self, task: Task, events: &mut Vec<Event>) {
        self.drop_walk();
        match task {
            Task::TakeOwnCopies => {
                self.drop_own_lists();
                self.begin_walk(Task::Watch)
            }
            Task::Watch | Task::List => {}
            Task::Report(_) => {
                self.drop_sightings();
                self.name_unreturned_outcomes(events);
                self.loss_recovery.marks.extend(self.outbox.marks());
            }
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
