//! Salvage goes in *rounds*, because a replica's outcomes and parked agents may be far larger than its node's memory.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use waypoint_machine::ProgramHash;

use super::State;
use crate::agent::launch::Terms;
use crate::agent::report::{Outcome, Report};
use crate::command::{Command, Found, Salvaged, Trust};
use crate::common::directory::{Directory, Standing};
use crate::home::{Batch, Outcomes};
use crate::ids::{Era, LaunchKey, Name, PlaceId, ResidentId, Timestamp};

/// One command carries outcomes up to about this size, and at least one.
const PART_BYTES_MAX: usize = 1 << 20;
const ROUND_BYTES_MAX: usize = 8 << 20;

/// Where a round begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SalvageCursor {
    list: usize,
    position: u64,
    parked: ResidentId,
}

/// Divides a round among commands, each for one home, one batch and one program.
pub(super) struct Parts<'a> {
    era: Era,
    clock: Timestamp,
    has_program: &'a dyn Fn(ProgramHash) -> bool,
    /// See [`State::salvage_round`].
    pub committed: Option<&'a State>,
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

    pub(super) fn add_outcome(&mut self, home: PlaceId, batch: &Name, mut found: Found) {
        let mut program = found.outcome.program();
        if program.take_if(|program| !(self.has_program)(*program)).is_some() {
            Arc::make_mut(&mut found.outcome).drop_states();
        }
        if let Some(part) = self.with_room(home, batch, program, found.outcome.size_bytes()) {
            part.outcomes.push(found);
        }
    }

    pub(super) fn add_report(
        &mut self,
        home: PlaceId,
        launch: LaunchKey,
        report: Report,
        is_confirmed: bool,
    ) {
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
        let mut parts =
            Parts { era, clock, has_program, committed, all: BTreeMap::new(), bytes: 0 };
        let is_lost = |id| matches!(directory.standing(id), Standing::Lost { .. });
        let next = self.fill_round(&mut parts, &is_lost, term, from);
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
        from: SalvageCursor,
    ) -> Option<SalvageCursor> {
        let lists = self.lists_of_outcomes().filter(|list| is_lost(list.home));
        for (number, list) in lists.enumerate().skip(from.list) {
            let first = if number == from.list { from.position } else { 0 };
            for (outcome, position) in list.outcomes.with_states_from(first).zip(first..) {
                if parts.bytes >= ROUND_BYTES_MAX {
                    return Some(SalvageCursor { list: number, position, ..from });
                }
                parts.add_outcome(list.home, &list.name, list.found(outcome, position, term));
            }
        }
        for (parked, resident) in self.residents.parked.all.starting_at(Some(from.parked)) {
            if parts.bytes >= ROUND_BYTES_MAX {
                return Some(SalvageCursor { list: usize::MAX, position: 0, parked });
            }
            if let Some(report) = self.report_as_lost(&resident) {
                let is_confirmed =
                    parts.committed.is_none_or(|it| it.report_on(parked).as_ref() == Some(&report));
                let Terms { home, launch, .. } = &*resident.terms;
                parts.add_report(*home, launch.clone(), report, is_confirmed);
            }
        }
        self.salvage_work_under_way(parts, is_lost, term);
        None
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
