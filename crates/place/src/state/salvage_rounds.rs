//! Salvage goes in *rounds*, because a replica's outcomes, launches and parked agents may be far larger than its node's memory.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use waypoint_machine::{ProgramHash, SavedState};

use super::State;
use crate::agent::launch::Terms;
use crate::agent::report::{Outcome, Report};
use crate::command::{Command, Found, Printed, Salvaged, SalvagedLeftovers, Trust};
use crate::common::directory::{Directory, Standing};
use crate::common::sizes;
use crate::home::{Batch, Home, Outcomes};
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, ResidentId, Timestamp};

/// One command carries outcomes up to about this size, and at least one.
const PART_BYTES_MAX: usize = 1 << 20;
const ROUND_BYTES_MAX: usize = 8 << 20;

/// Where a round begins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SalvageCursor(Cursor);

/// In the order in which they are read. A home is given by its position among those of the replica.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cursor {
    Outcome { list: usize, position: u64 },
    InHome { kind: Kind, home: usize, first: Position },
    Parked(ResidentId),
}

type Position = (LaunchKey, AgentId);

/// What a lost home has beside its lists of outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Unjudged,
    Running,
    Joined,
    Left,
    Leftovers,
}

impl Default for SalvageCursor {
    fn default() -> Self {
        SalvageCursor(Cursor::Outcome { list: 0, position: 0 })
    }
}

/// Divides a round among commands, each for one home, one batch and one program.
pub(super) struct Parts<'a> {
    era: Era,
    clock: Timestamp,
    has_program: &'a dyn Fn(ProgramHash) -> bool,
    /// See [`State::salvage_round`].
    committed: Option<&'a State>,
    /// Its [`State::last_states`].
    confirmed: OnceCell<BTreeMap<(LaunchKey, AgentId, u64), Report>>,
    /// With the size of the last part.
    all: BTreeMap<Address, (Vec<Salvaged>, usize)>,
    bytes: usize,
}

type Address = (PlaceId, Name, Option<ProgramHash>);

/// The outcomes that a home had in one era and one batch.
struct List<'a> {
    home: PlaceId,
    era: Era,
    name: Name,
    outcomes: Outcomes<'a>,
    /// `None` if they are copies.
    batch: Option<Cow<'a, Batch>>,
}

impl List<'_> {
    /// A home sends a witness only what it has committed.
    fn found(&self, outcome: Arc<Outcome>, position: u64, term: u64) -> Found {
        let is_unsent = |it: &Batch| it.coverage.first_gap(position..position + 1).is_some();
        let trust = match self.batch.as_deref().is_some_and(is_unsent) {
            true => Trust::Logged { era: self.era, term },
            false => Trust::committed(self.era),
        };
        Found { outcome, trust }
    }
}

impl Parts<'_> {
    /// Gives `None` if the node lacks the program.
    pub(super) fn with_room(
        &mut self,
        home: PlaceId,
        batch: &Name,
        program: Option<ProgramHash>,
        bytes: usize,
    ) -> Option<&mut Salvaged> {
        if !program.is_none_or(self.has_program) {
            return None;
        }
        let (parts, last_bytes) = self.all.entry((home, batch.clone(), program)).or_default();
        if parts.is_empty() || *last_bytes + bytes > PART_BYTES_MAX {
            let (era, clock, batch) = (self.era, self.clock, batch.clone());
            parts.push(Salvaged { era, clock, batch, program, ..Salvaged::default() });
            *last_bytes = 0;
        }
        *last_bytes += bytes;
        self.bytes += bytes;
        parts.last_mut()
    }

    fn add_outcome(&mut self, home: PlaceId, batch: &Name, mut found: Found) {
        let mut program = found.outcome.program();
        if program.take_if(|program| !(self.has_program)(*program)).is_some() {
            Arc::make_mut(&mut found.outcome).drop_states();
        }
        if let Some(part) = self.with_room(home, batch, program, found.outcome.size_bytes()) {
            part.outcomes.push(found);
        }
    }

    pub(super) fn add_last_state(&mut self, home: PlaceId, launch: LaunchKey, report: Report) {
        let is_confirmed = self.committed.is_none_or(|it| {
            self.is_under_way_in(it, &launch, &report)
                || it.ends_at_home(home, &launch).contains(&report)
        });
        self.add_report(home, launch, report, is_confirmed);
    }

    fn is_under_way_in(&self, committed: &State, launch: &LaunchKey, report: &Report) -> bool {
        let all = self.confirmed.get_or_init(|| {
            let all = committed.last_states().into_iter();
            all.map(|(_, launch, it)| ((launch, it.agent, it.progress()), it)).collect()
        });
        all.get(&(launch.clone(), report.agent, report.progress())) == Some(report)
    }

    /// The output of a running launch at the lost home `at`, and the agents whose ends only that home has.
    fn add_launch(&mut self, at: PlaceId, key: LaunchKey, printed: Printed, ends: Vec<Report>) {
        let bytes = sizes::PRINTED + printed.size_bytes();
        if !printed.is_blank()
            && let Some(part) = self.with_room(at, &key.batch, None, bytes)
        {
            part.printed.push((key.id.clone(), printed));
        }
        let earlier = self.committed.map(|it| it.ends_at_home(at, &key)).unwrap_or_default();
        let earlier = BTreeMap::from_iter(earlier.into_iter().map(|it| (it.agent, it)));
        for report in ends {
            let is_confirmed = earlier.get(&report.agent) == Some(&report)
                || self.committed.is_none_or(|it| self.is_under_way_in(it, &key, &report));
            self.add_report(at, key.clone(), report, is_confirmed);
        }
    }

    pub(super) fn add_left(
        &mut self,
        at: PlaceId,
        key: LaunchKey,
        agent: AgentId,
        saved: SavedState,
    ) {
        let (program, bytes) = (saved.needed_program(), saved.bytes.len());
        if let Some(part) = self.with_room(at, &key.batch, program, bytes) {
            part.left.push((key.id, agent, saved));
        }
    }

    pub(super) fn add_leftovers(&mut self, at: PlaceId, batch: &Name, salvaged: SalvagedLeftovers) {
        let (program, bytes) = (salvaged.leftovers.program(), salvaged.leftovers.size_bytes());
        if let Some(part) = self.with_room(at, batch, program, bytes) {
            part.leftovers.push(salvaged);
        }
    }

    /// Adds items until the round is full, and returns the position of the first that is left.
    fn fill<T>(
        &mut self,
        items: impl Iterator<Item = (Position, T)>,
        mut add: impl FnMut(&mut Self, Position, T),
    ) -> Option<Position> {
        for (position, item) in items {
            if self.is_full() {
                return Some(position);
            }
            add(self, position, item);
        }
        None
    }

    fn is_full(&self) -> bool {
        self.bytes >= ROUND_BYTES_MAX
    }

    fn add_report(&mut self, home: PlaceId, launch: LaunchKey, report: Report, is_confirmed: bool) {
        let report = if is_confirmed { report } else { report.into_unconfirmed() };
        let bytes = report.size_bytes() + report.saved_bytes();
        if let Some(part) = self.with_room(home, &launch.batch, report.program(), bytes) {
            part.agents.push((launch.id, report));
        }
    }
}

impl State {
    /// One round of the commands that give this replica's outcomes and agents to their homes, and where the next
    /// begins. `term` is that of the replica's last entry. `has_program` says whether its node can supply a program.
    /// If the replica's last records may not have been committed, `committed` is the state without them.
    pub fn salvage_round(
        &self,
        committed: Option<&State>,
        directory: &Directory,
        term: u64,
        has_program: &dyn Fn(ProgramHash) -> bool,
        from: SalvageCursor,
    ) -> (Vec<(PlaceId, Command)>, Option<SalvageCursor>) {
        let (era, clock) = (directory.era(), self.clock);
        let (confirmed, all, bytes) = Default::default();
        let mut parts = Parts { era, clock, has_program, committed, confirmed, all, bytes };
        let is_lost = |id| matches!(directory.standing(id), Standing::Lost { .. });
        let next = self.fill_round(&mut parts, &is_lost, term, from.0).map(SalvageCursor);
        if next.is_none() {
            self.salvage_particulars(&mut parts, directory);
        }
        let commands = parts.all.into_iter().flat_map(|((home, ..), (parts, _))| {
            parts.into_iter().map(move |part| (home, Command::SalvageOutcomes(Box::new(part))))
        });
        (commands.collect(), next)
    }

    fn fill_round(
        &self,
        parts: &mut Parts<'_>,
        is_lost: &impl Fn(PlaceId) -> bool,
        term: u64,
        from: Cursor,
    ) -> Option<Cursor> {
        if let Cursor::Outcome { list: first_list, position: first } = from {
            let lists = self.lists_of_outcomes().filter(|list| is_lost(list.home));
            for (number, list) in lists.enumerate().skip(first_list) {
                let first = if number == first_list { first } else { 0 };
                for (outcome, position) in list.outcomes.with_states_from(first).zip(first..) {
                    if parts.is_full() {
                        return Some(Cursor::Outcome { list: number, position });
                    }
                    parts.add_outcome(list.home, &list.name, list.found(outcome, position, term));
                }
            }
        }
        let start = (LaunchKey { batch: Name::default(), id: Name::default() }, AgentId::FIRST);
        for kind in [Kind::Unjudged, Kind::Running, Kind::Joined, Kind::Left, Kind::Leftovers] {
            for (number, (&at, home)) in self.homes_held().enumerate().filter(|it| is_lost(*it.1.0))
            {
                let cursor = |first| Cursor::InHome { kind, home: number, first };
                let first = match &from {
                    Cursor::InHome { first, .. } if from == cursor(first.clone()) => first.clone(),
                    _ if from < cursor(start.clone()) => start.clone(),
                    _ => continue,
                };
                if let Some(next) = self.fill_from_home(parts, (at, home), term, kind, first) {
                    return Some(cursor(next));
                }
            }
        }
        let first = if let Cursor::Parked(first) = from { Some(first) } else { None };
        for (parked, resident) in self.residents.parked.all.starting_at(first) {
            if parts.is_full() {
                return Some(Cursor::Parked(parked));
            }
            if let Some(report) = self.report_as_lost(&resident) {
                let is_confirmed =
                    parts.committed.is_none_or(|it| it.report_on(parked).as_ref() == Some(&report));
                let Terms { home, launch, .. } = &*resident.terms;
                parts.add_report(*home, launch.clone(), report, is_confirmed);
            }
        }
        self.salvage_work_under_way(parts, is_lost);
        None
    }

    fn fill_from_home(
        &self,
        parts: &mut Parts<'_>,
        (at, home): (PlaceId, &Home),
        term: u64,
        kind: Kind,
        first: Position,
    ) -> Option<Position> {
        let running = || home.running_from(Some(first.0.clone()));
        let add_left = |parts: &mut Parts<'_>, (key, agent), it| parts.add_left(at, key, agent, it);
        match kind {
            Kind::Unjudged => {
                let all = home.salvaged.starting_at(Some(first.0));
                parts.fill(
                    all.map(|(key, it)| ((key, AgentId::FIRST), it)),
                    |parts, (key, _), it| {
                        // Its witness may have been lost since.
                        let trust = Trust::Logged { era: home.era, term }.min(it.trust);
                        parts.add_outcome(
                            at,
                            &key.batch,
                            Found { outcome: it.outcome.clone(), trust },
                        )
                    },
                )
            }
            Kind::Running => parts.fill(
                running().map(|(key, it)| ((key, AgentId::FIRST), it)),
                |parts, (key, _), it| {
                    let launch = home.with_parts(&it);
                    if let Some(mail) = self.mail_with_home(at, &key) {
                        parts.add_leftovers(at, &key.batch, mail);
                    }
                    parts.add_launch(at, key, launch.printed(), self.ends_of(at, launch))
                },
            ),
            Kind::Joined => {
                running().filter(|(_, it)| it.has_joined_much()).find_map(|(key, it)| {
                    let launch = home.with_parts(&it);
                    let all =
                        launch.joined_values(if key == first.0 { first.1 } else { AgentId::FIRST });
                    parts.fill(all.map(|(agent, it)| ((key.clone(), agent), it)), add_left)
                })
            }
            Kind::Leftovers => {
                home.batches.starting_at(Some(first.0.batch.clone())).find_map(|(name, batch)| {
                    let from =
                        if name == first.0.batch { first.0.id.clone() } else { Name::default() };
                    let after = |id: &Name| {
                        home.next_with_leftovers(&batch, &smol_str::format_smolstr!("{id}\0"))
                    };
                    let ids = std::iter::successors(home.next_with_leftovers(&batch, &from), after);
                    let keys =
                        ids.map(|id| ((LaunchKey { batch: name.clone(), id }, AgentId::FIRST), ()));
                    parts.fill(keys, |parts, (key, _), ()| {
                        home.salvaged_leftovers(&batch, &key.id)
                            .for_each(|it| parts.add_leftovers(at, &name, it))
                    })
                })
            }
            Kind::Left => {
                let all = home.left_states(first);
                parts.fill(all.map(|(key, agent, it)| ((key, agent), it)), add_left)
            }
        }
    }

    /// Unlike `Residents::get`, this keeps no parked agent in memory.
    fn report_on(&self, id: ResidentId) -> Option<Report> {
        let is_it = |found: ResidentId| found == id;
        if let Some((_, active)) = self.residents.active_from(id).next().filter(|it| is_it(it.0)) {
            return self.report_as_lost(active);
        }
        let parked = self.residents.parked.all.starting_at(Some(id)).next();
        self.report_as_lost(&parked.filter(|it| is_it(it.0))?.1)
    }

    fn lists_of_outcomes(&self) -> impl Iterator<Item = List<'_>> {
        self.homes_held().flat_map(|(id, home)| {
            let own = home.batches.iter().map(|(name, batch)| List {
                home: *id,
                era: home.era,
                name,
                outcomes: home.outcome_store.read(batch.outcomes),
                batch: Some(batch),
            });
            own.chain(home.witnessed.iter().map(|(id, list)| {
                let outcomes = home.outcome_store.read(list.outcomes);
                List { home: id.home, era: id.era, name: id.batch, outcomes, batch: None }
            }))
        })
    }
}
