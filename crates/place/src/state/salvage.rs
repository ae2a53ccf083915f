//! Salvage: saving what a surviving replica of a lost place still has.
//!
//! The replica's node turns its state into commands for other places (`node/src/node/salvage.rs`). The
//! stand-in keeps the outcomes that it is sent, and gives each to its launch when the loss recovery
//! judges that launch. An outcome alone never creates a launch, because it may come from an entry that
//! was never committed. In the same way, each home keeps the images of its agents that were at the lost
//! place, for their reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use waypoint_machine::{Encoding, ProgramHash, SavedState};

use super::{Event, State};
use crate::cancellation::Cancellation;
use crate::command::{Command, Salvaged};
use crate::directory::{Directory, Standing};
use crate::home::Launch;
use crate::ids::{Era, LaunchKey, Name, PlaceId};
use crate::launch::{KnownLaunch, Terms};
use crate::report::{Outcome, Report};
use crate::resident::{Form, Resident};

/// One command carries outcomes up to about this size, and at least one.
const PART_BYTES_MAX: usize = 1 << 20;

/// Divides what is salvaged among commands, each for one home, one batch and one program.
struct Parts {
    era: Era,
    term: u64,
    /// With the size of the last part.
    all: BTreeMap<Address, (Vec<Salvaged>, usize)>,
}

type Address = (PlaceId, Name, Option<ProgramHash>);

impl Parts {
    fn with_room(
        &mut self,
        home: PlaceId,
        batch: &Name,
        program: Option<ProgramHash>,
        bytes: usize,
    ) -> &mut Salvaged {
        let (parts, last_bytes) = self.all.entry((home, batch.clone(), program)).or_default();
        if parts.is_empty() || *last_bytes + bytes > PART_BYTES_MAX {
            let (era, term, batch) = (self.era, self.term, batch.clone());
            parts.push(Salvaged {
                era,
                term,
                batch,
                program,
                outcomes: Vec::new(),
                agents: Vec::new(),
            });
            *last_bytes = 0;
        }
        *last_bytes += bytes;
        parts.last_mut().expect("there is a part with room")
    }
}

impl State {
    /// Every row, as its table, its key and its JSON.
    pub fn for_each_row<E>(
        &self,
        visit: impl FnMut(&str, &str, &str) -> Result<(), E>,
    ) -> Result<(), E> {
        self.tables.to_tables().try_for_each_row(visit)
    }

    /// Every outcome, with its home and its batch.
    pub fn outcomes(&self) -> impl Iterator<Item = (PlaceId, &Name, Arc<Outcome>)> {
        self.homes_held().flat_map(|(id, home)| {
            let ended = home.batches.iter().flat_map(|(name, batch)| {
                batch.outcomes.with_states_from(0).map(move |outcome| (name, outcome))
            });
            let salvaged = home.salvaged.iter().map(|(key, (_, it))| (&key.batch, it.clone()));
            ended.chain(salvaged).map(|(batch, outcome)| (*id, batch, outcome))
        })
    }

    /// The commands that give this replica's outcomes and agents to their homes. `term` is that of the
    /// replica's last entry. `has_program` says whether its node can supply a program.
    pub fn salvage_outcomes(
        &self,
        directory: &Directory,
        term: u64,
        has_program: impl Fn(ProgramHash) -> bool,
    ) -> Vec<(PlaceId, Command)> {
        let mut parts = Parts { era: directory.era(), term, all: BTreeMap::new() };
        for (home, batch, mut outcome) in self.outcomes() {
            if matches!(directory.standing(home), Standing::Lost { .. }) {
                let mut program = outcome.reports().find_map(Report::program);
                if program.take_if(|program| !has_program(*program)).is_some() {
                    Arc::make_mut(&mut outcome).drop_states();
                }
                parts.with_room(home, batch, program, outcome.size_bytes()).outcomes.push(outcome);
            }
        }
        for (_, resident) in self.residents.iter().filter(|(_, it)| has_program(it.terms.program)) {
            let Terms { launch, home, program, .. } = &*resident.terms;
            if let Some(report) = self.report_as_lost(resident) {
                let bytes = report.size_bytes() + report.saved_bytes();
                let part = parts.with_room(*home, &launch.batch, Some(*program), bytes);
                part.agents.push((launch.id.clone(), report));
            }
        }
        let all = parts.all.into_iter();
        let parts =
            all.flat_map(|((home, ..), (parts, _))| parts.into_iter().map(move |it| (home, it)));
        parts.map(|(home, part)| (home, Command::SalvageOutcomes(Box::new(part)))).collect()
    }

    /// The report on a machine's outermost agent. It has no short form, because no agent may run here.
    fn report_as_lost(&self, resident: &Resident) -> Option<Report> {
        let (encoding, bytes) = match &resident.form {
            Form::Image(image) if !resident.is_hollow() => (Encoding::Machine, image.clone()),
            Form::Task(task) => (Encoding::Task, task.clone()),
            _ => return None,
        };
        let (kind, message) = Cancellation::PlaceLost.describe();
        let mut failure = Report::bare(kind, message, self.id).failure;
        failure.saved =
            Some(Box::new(SavedState { program: resident.terms.program, encoding, bytes }));
        Some(Report::new(failure, self.id, resident.boundaries.first()?))
    }

    /// The commands that name this replica's launches to their registrars, if their homes are lost.
    pub fn salvage_launches(&self, directory: &Directory) -> Vec<(PlaceId, Command)> {
        let mut by_registrar: BTreeMap<PlaceId, Vec<KnownLaunch>> = BTreeMap::new();
        let is_lost =
            |it: &KnownLaunch| matches!(directory.standing(it.home), Standing::Lost { .. });
        for launch in self.known_launches().filter(is_lost) {
            by_registrar.entry(directory.registrar_of(&launch.key)).or_default().push(launch);
        }
        let commands = by_registrar.into_iter().flat_map(|(registrar, mut launches)| {
            // The first to name a launch decides what its report has.
            launches.sort_by_key(|launch| launch.arguments.is_empty());
            let parts = KnownLaunch::in_parts(launches.into_iter()).into_iter();
            parts.map(move |part| (registrar, Command::Salvage(part)))
        });
        commands.collect()
    }

    /// Of two outcomes for one launch, the one from the more up-to-date log is kept.
    pub(super) fn keep_salvaged(&mut self, home: PlaceId, salvaged: Salvaged) {
        let Salvaged { term, batch, outcomes, agents, .. } = salvaged;
        for (id, report) in agents {
            self.loss_recovery.keep_salvaged_agent(LaunchKey { batch: batch.clone(), id }, report);
        }
        let Some(home) = self.homes.get_mut(&home).filter(|_| !self.forgotten.contains(&batch))
        else {
            return;
        };
        for outcome in outcomes {
            let key = LaunchKey { batch: batch.clone(), id: outcome.id.clone() };
            let is_judged =
                home.has_record_of(&key) && !home.launch(&key).is_some_and(Launch::is_rebuilt);
            if !is_judged && home.salvaged.get(&key).is_none_or(|(earlier, _)| *earlier < term) {
                home.salvaged.insert(key, (term, outcome));
            }
        }
    }

    /// Ends a launch with its salvaged outcome if there is one, and otherwise fails its lost agents.
    pub(super) fn judge_launch(
        &mut self,
        home: PlaceId,
        key: &LaunchKey,
        lost_place: PlaceId,
        events: &mut Vec<Event>,
    ) {
        let salvaged = self.homes.get_mut(&home).and_then(|home| home.salvaged.remove(key));
        let agents = self.loss_recovery.salvaged_agents.remove(key).unwrap_or_default();
        if let Some(batch) = self.homes.get_mut(&home).and_then(|it| it.batches.get_mut(&key.batch))
        {
            batch.programs.extend(agents.iter().filter_map(Report::program));
        }
        self.with_launch(home, key, events, |launch, effects| match salvaged {
            Some((_, outcome)) if !launch.was_seen_alive() => {
                launch.end_with(Arc::unwrap_or_clone(outcome), effects)
            }
            _ => {
                agents.into_iter().for_each(|report| launch.hear_of_salvaged(report));
                launch.judge(lost_place, effects)
            }
        });
    }
}
