//! Answering each kind of inspect query with a bounded amount of work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::{ProgramHash, SavedState};

use super::PendingDump;
use super::walk::Stop;
use crate::agent::leftovers::Leftovers;
use crate::agent::report::Report;
use crate::agent::resident::{Form, Resident};
use crate::command::Rejection;
use crate::command::view::{
    Bookmark, Cause, Example, Failed, InspectQuery, Seen, Undelivered, View, WaitGroup, Waited,
};
use crate::home::Home;
use crate::home::search::PendingSearch;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, Sequence, Timestamp};
use crate::state::State;

/// The most items that one query visits, which takes a millisecond or two.
const STOPS_MAX: usize = 8192;
const AGENTS_MAX: usize = 64;
const SOURCES_BYTES_MAX: usize = 1 << 20;
const SAVED_BYTES_MAX: usize = 512 << 10;

/// What is left of a query once it has taken what it needs from the state.
pub enum PendingView {
    Dump(Box<PendingDump>),
    Search(Box<PendingSearch>),
}

#[derive(Clone, Copy)]
pub struct Inspector<'a> {
    pub state: &'a State,
    pub programs: &'a crate::common::programs::Programs,
    pub now: Timestamp,
    /// For how long this leader has been offering an item of the outbox, if it has no verdict.
    pub offered_for: &'a dyn Fn(PlaceId, Sequence) -> Option<Duration>,
    /// Whether the resident's step waits for the place to have room for it.
    pub lacks_room: &'a dyn Fn(crate::ids::ResidentId) -> bool,
    /// Whether it waits for its home to take the letters that are queued for it, or to read its earlier ones.
    pub awaits_home: &'a dyn Fn(crate::ids::ResidentId) -> bool,
    pub is_short_of_room: bool,
}

impl<'a> Inspector<'a> {
    pub fn inspect(self, at: PlaceId, query: InspectQuery) -> Result<PendingView, Rejection> {
        let view = match query {
            InspectQuery::Waits { .. }
            | InspectQuery::Agents { .. }
            | InspectQuery::Addressees { .. }
                if at != self.state.id =>
            {
                return Err(Rejection::Retired);
            }
            InspectQuery::Waits { prefix, older_than, from } => {
                self.waits(&prefix, older_than, &from)
            }
            InspectQuery::Agents { launch, only, from } => {
                return Ok(PendingView::Dump(Box::new(self.agents(&launch, only, &from))));
            }
            InspectQuery::Addressees { prefix, answers } => self.addressees(&prefix, answers),
            InspectQuery::Sources(program) => self.sources(program),
            InspectQuery::Launch { launch, agents } => self.launch(at, &launch, agents)?,
            InspectQuery::Batches { prefix, after } => {
                let home = self.state.homes.get(&at).ok_or(Rejection::Busy)?;
                let launched = self.state.launchers.batches_from((&prefix).max(&after).clone());
                let is_forgotten = |batch: &Name| self.state.forgotten.contains(batch);
                home.tallies(&prefix, &after, launched, is_forgotten)?
            }
            InspectQuery::Failures(batch) => self.state.home_for(at, &batch)?.failures(&batch),
            InspectQuery::SavedState { launch, child, from } => {
                self.saved_state(at, &launch, child, from)?
            }
            InspectQuery::Search(search) => {
                let home = self.state.home_for(at, &search.batch)?;
                if self.state.is_being_forgotten(&search.batch) {
                    return Err(Rejection::Forgotten(search.batch));
                }
                return Ok(PendingView::Search(Box::new(home.prepare_search(*search))));
            }
            InspectQuery::Visits { launch, agent, from } => {
                let home = self.state.home_for(at, &launch.batch)?;
                View::Visits(Box::new(home.visits(at, &launch, |it| it.tag() == agent, from)?))
            }
            InspectQuery::VisitsOf { launch, agent, from } => {
                let home = self.state.home_for(at, &launch.batch)?;
                View::Visits(Box::new(home.visits(at, &launch, |it| it == agent, from)?))
            }
            InspectQuery::Namesakes { launch, tag, from } => {
                self.state.home_for(at, &launch.batch)?.namesakes(&launch, tag, from)
            }
            InspectQuery::LeftState { launch, agent, from } => {
                part_of(self.state.left_state(at, &launch, agent)?, from)
            }
        };
        Ok(PendingView::Dump(Box::new(PendingDump::new(view))))
    }

    fn waits(self, prefix: &str, older_than: Duration, from: &Bookmark) -> View {
        let (mut groups, mut writers) = (Groups::new(), BTreeSet::new());
        let mut undelivered = Vec::new();
        let stops = self.walk_agents(from, None).chain(self.walk_mailboxes(from));
        let stops = stops.inspect(|(bookmark, _)| {
            undelivered.extend(self.undelivered(bookmark).filter(|(_, it)| it.length >= older_than))
        });
        let next = take_a_part(stops, |bookmark, launch, Seen { agent, place, wait, .. }| {
            let is_blocked = matches!(bookmark, Bookmark::Resident(id) if (self.awaits_home)(id));
            // Such a resident is counted at its mailbox, or by its letter until that has arrived.
            let is_counted_elsewhere = !is_blocked
                && matches!(wait.cause, Cause::Home | Cause::Held)
                && matches!(bookmark, Bookmark::Resident(_) | Bookmark::Parked(..));
            // An earlier release has not noted when it cancelled a launch.
            let is_old = wait.length >= Some(older_than)
                || (wait.cause == Cause::Cleanup && wait.is_at_least);
            let is_of_note = wait.cause != Cause::Call && is_old;
            if !is_of_note || is_counted_elsewhere || !launch.batch.starts_with(prefix) {
                return;
            }
            let example = Example { launch, place, wait };
            match bookmark {
                // Count only the oldest of an agent's letters.
                Bookmark::Outbox(..) if !writers.insert((example.launch.clone(), agent)) => {}
                _ if is_blocked && !writers.insert((example.launch.clone(), agent)) => {}
                _ => count_in(&mut groups, example),
            }
        });
        let is_full = self.state.residents.agents() >= self.state.capacity;
        let failed_children =
            if *from == Bookmark::Start { self.failed_children(prefix) } else { Vec::new() };
        let groups = groups.into_values().collect();
        let is_short_of_room = self.is_short_of_room;
        View::Waits {
            groups,
            undelivered,
            is_full,
            is_short_of_room,
            refuses_launches: None,
            failed_children,
            next,
        }
    }

    fn failed_children(self, prefix: &str) -> Vec<(Name, Arc<Failed>)> {
        let batches = self.state.homes.values().flat_map(|home| home.active_batches_under(prefix));
        let children = batches.take(STOPS_MAX).flat_map(|(name, batch)| {
            batch.failed_children_of_running().map(|child| (name.clone(), child))
        });
        children.take(AGENTS_MAX).collect()
    }

    fn saved_state(
        self,
        at: PlaceId,
        key: &LaunchKey,
        child: Option<u64>,
        from: u64,
    ) -> Result<View, Rejection> {
        let home = self.state.home_for(at, &key.batch)?;
        if child == Some(InspectQuery::LEFTOVERS) {
            let all = home.leftovers(key);
            let all: Vec<&Leftovers> = all.iter().map(|each| &**each).collect();
            let (part, rest) = Leftovers::encode_part(&all, from as usize, SAVED_BYTES_MAX);
            return Ok(View::Leftovers(part, rest));
        }
        let read = |report: Report| match report.is_state_left {
            true => View::StateLeft(report.place, report.agent),
            false => {
                let late = || home.left_state(key, report.agent);
                part_of(report.failure.saved.as_deref().cloned().or_else(late), from)
            }
        };
        let view = home.report(key, child.map(|it| it as usize)).map(read);
        Ok(view.unwrap_or(View::SavedState(None)))
    }

    fn addressees(self, prefix: &str, answers: Vec<Undelivered>) -> View {
        let mut groups = Groups::new();
        let waiting =
            answers.into_iter().take(Undelivered::COUNT_MAX).filter_map(|it| self.addressee(it));
        for example in waiting.filter(|example| example.launch.batch.starts_with(prefix)) {
            count_in(&mut groups, example);
        }
        let groups = groups.into_values().collect();
        View::Waits {
            groups,
            undelivered: Vec::new(),
            is_full: false,
            is_short_of_room: false,
            refuses_launches: None,
            failed_children: Vec::new(),
            next: None,
        }
    }

    fn agents(self, key: &LaunchKey, only: Option<u32>, from: &Bookmark) -> PendingDump {
        let mut found: Vec<(Seen, Option<(&Resident, usize)>)> = Vec::new();
        let next =
            take_a_part(
                self.walk_agents(from, Some(key)),
                |bookmark, launch, seen| match bookmark {
                    _ if launch != *key => {}
                    Bookmark::Resident(id) | Bookmark::Parked(_, id) => {
                        let Some(resident) = self.state.residents.get(id) else { return };
                        let agents = self.callers(resident).chain([seen]).enumerate();
                        found.extend(agents.map(|(depth, seen)| (seen, Some((resident, depth)))));
                    }
                    // Skip the letter, because the resident that waits for its answer gives more detail.
                    _ if seen.wait.cause == Cause::Home => {}
                    _ => found.push((seen, None)),
                },
            );
        found.retain(|(seen, _)| only.is_none_or(|tag| seen.agent.tag() == tag));
        found.sort_unstable_by_key(|(seen, _)| interest(seen));
        found.truncate(AGENTS_MAX);
        let (agents, residents): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let program = residents.iter().flatten().next().map(|(it, _)| it.terms.program);
        let mut pending_dump = PendingDump::new(View::Agents { agents, program, next });
        for (index, resident) in residents.into_iter().enumerate() {
            if let Some((Resident { form: Form::Image(image), terms, .. }, depth)) = resident {
                pending_dump.add_image(index, self.programs.get(&terms.program), image, depth);
            }
        }
        pending_dump
    }

    fn callers(self, resident: &'a Resident) -> impl Iterator<Item = Seen> {
        let callers = resident.boundaries.split_last().map_or(&[][..], |(_, callers)| callers);
        let wait = Waited::new(Cause::Inner, None, self.now);
        callers.iter().map(move |boundary| Seen::of(boundary, self.state.id, wait.clone()))
    }

    fn launch(
        self,
        at: PlaceId,
        key: &LaunchKey,
        mut agents: Vec<AgentId>,
    ) -> Result<View, Rejection> {
        let home: &Home = self.state.home_for(at, &key.batch)?;
        let Some(launch) = home.whole_launch(key) else {
            return match home.outcome(key) {
                Some(outcome) => Ok(View::Ended(outcome)),
                None if home.has_record_of(key) => Ok(View::Unshown),
                None => Err(home.no_such_launch(&key.batch)),
            };
        };
        agents.truncate(STOPS_MAX);
        let ended = agents.iter().copied().filter(|agent| launch.has_seen_end_of(*agent)).collect();
        let is_waiting = |agent: &AgentId| launch.waiter(*agent, self.now).is_some();
        let others = launch.members_from(AgentId::FIRST).take(STOPS_MAX).filter(is_waiting);
        let others = others.take(AGENTS_MAX).filter(|agent| !agents.contains(agent));
        let all = agents.iter().copied().chain(others);
        let waiting = all.filter_map(|agent| launch.waiter(agent, home.clock(self.now))).collect();
        Ok(View::Running {
            live: launch.live(),
            is_cancelled: launch.is_cancelled(),
            is_held: launch.is_held(),
            waiting,
            ended,
            main_failure: launch.main_failure().map(|report| Box::new(report.short())),
            failures: launch.failures().take(AGENTS_MAX).map(|report| report.short()).collect(),
            failures_count: launch.counts.failures,
        })
    }

    fn sources(self, program: ProgramHash) -> View {
        let mut bytes = 0;
        let program = self.programs.get(&program).map(|it| it.linked());
        let files = program.iter().flat_map(|program| program.sources());
        let fitting = files.take_while(|(_, text)| {
            bytes += text.len();
            bytes <= SOURCES_BYTES_MAX
        });
        View::Sources(fitting.map(|(file, text)| (file.to_owned(), text.to_owned())).collect())
    }
}

fn part_of(saved: Option<SavedState>, from: u64) -> View {
    View::SavedState(saved.map(|mut saved| {
        let mut rest = saved.bytes.split_off(saved.bytes.len().min(from as usize));
        saved.bytes = rest.split_to(rest.len().min(SAVED_BYTES_MAX));
        (saved, rest.len() as u64)
    }))
}

type Groups = BTreeMap<(Cause, Option<PlaceId>, Option<Name>), WaitGroup>;

fn count_in(groups: &mut Groups, example: Example) {
    groups
        .entry((example.wait.cause, example.wait.towards, example.wait.resource.clone()))
        .or_default()
        .add(example);
}

/// Visits one page of a walk, and returns where the next page begins.
fn take_a_part(
    mut stops: impl Iterator<Item = Stop>,
    mut visit: impl FnMut(Bookmark, LaunchKey, Seen),
) -> Option<Bookmark> {
    for (bookmark, waiting) in stops.by_ref().take(STOPS_MAX) {
        if let Some((launch, seen)) = waiting {
            visit(bookmark, launch, seen);
        }
    }
    stops.next().map(|(bookmark, _)| bookmark)
}

/// The sort key for showing agents, lowest first. A place cannot tell what an agent wants from its
/// home, so it assumes the usual case, a message.
fn interest(seen: &Seen) -> impl Ord + use<> {
    let cause = if seen.wait.cause == Cause::Home { Cause::Message } else { seen.wait.cause };
    (seen.agent != AgentId::FIRST, cause, seen.agent)
}
