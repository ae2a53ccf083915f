//! Salvage: saving what a surviving replica of a lost place still has.
//!
//! The replica's node turns its state into commands for other places (`node/src/node/salvage.rs`). The
//! stand-in keeps the outcomes that it is sent, and gives each to its launch when the loss recovery
//! judges that launch. An outcome alone never creates a launch, because it may come from an entry that
//! was never committed.

use std::collections::BTreeMap;
use std::sync::Arc;

use waypoint_machine::ProgramHash;

use super::{Event, State};
use crate::command::{Command, Salvaged};
use crate::directory::{Directory, Standing};
use crate::home::Launch;
use crate::ids::{LaunchKey, Name, PlaceId};
use crate::launch::KnownLaunch;
use crate::report::{Outcome, Report};

/// One command carries outcomes up to about this size, and at least one.
const PART_BYTES_MAX: usize = 1 << 20;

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

    /// The commands that give this replica's outcomes to the stand-ins of their homes. `term` is that
    /// of the replica's last entry. `has_program` says whether its node can supply a program.
    pub fn salvage_outcomes(
        &self,
        directory: &Directory,
        term: u64,
        mut has_program: impl FnMut(ProgramHash) -> bool,
    ) -> Vec<(PlaceId, Command)> {
        let (mut parts, mut bytes) = (Vec::<(PlaceId, Salvaged)>::new(), 0);
        for (home, batch, mut outcome) in self.outcomes() {
            let Standing::Lost { era, .. } = directory.standing(home) else { continue };
            let mut program = outcome.reports().find_map(Report::program);
            if program.take_if(|program| !has_program(*program)).is_some() {
                Arc::make_mut(&mut outcome).drop_states();
            }
            let size = outcome.size_bytes();
            let fits = |(at, part): &(PlaceId, Salvaged)| {
                (*at, &part.batch) == (home, batch)
                    && part.program.zip(program).is_none_or(|(one, other)| one == other)
                    && bytes + size <= PART_BYTES_MAX
            };
            if !parts.last().is_some_and(fits) {
                let (batch, outcomes) = (batch.clone(), Vec::new());
                parts.push((home, Salvaged { era, term, batch, program, outcomes }));
                bytes = 0;
            }
            bytes += size;
            let (_, part) = parts.last_mut().expect("there is a part with room");
            part.program = part.program.or(program);
            part.outcomes.push(outcome);
        }
        parts
            .into_iter()
            .map(|(home, part)| (home, Command::SalvageOutcomes(Box::new(part))))
            .collect()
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
        let Salvaged { term, batch, outcomes, .. } = salvaged;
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
        self.with_launch(home, key, events, |launch, effects| match salvaged {
            Some((_, outcome)) if !launch.was_seen_alive() => {
                launch.end_with(Arc::unwrap_or_clone(outcome), effects)
            }
            _ => launch.judge(lost_place, effects),
        });
    }
}
