//! Carrying out the commands about launchers. `launchers/mod.rs` explains them.

use std::collections::{BTreeMap, BTreeSet};

use super::command::CommandResult;
use super::draft::Draft;
use super::room::{self, Lack, Priority};
use crate::command::{Rejection, Reply};
use crate::host::Context;
use crate::ids::{Moment, Name, owner_of};
use crate::launchers::{
    Launcher, LauncherCommand, LauncherState, LauncherTag, Pulse, Roll, Sighting, Wanted,
};
use crate::legacy::name_of_lease;
use crate::record::Change;
use crate::state::State;

/// What this leader has heard from the launchers that are unfinished.
#[derive(Clone, Default)]
pub struct Pulses {
    /// By batch and id, each with when its beat last rose, or was first asked for.
    heard: BTreeMap<(Name, Name), (Pulse, Moment)>,
    /// With more than this many, those of launchers that have ended are dropped.
    len_max: usize,
}

impl Pulses {
    pub fn perform(
        &mut self,
        draft: &mut Draft,
        context: Context<'_>,
        command: LauncherCommand,
    ) -> CommandResult {
        self.prune(draft.state());
        match command {
            LauncherCommand::Report { batch, launcher, beat, replaces } => {
                let replaced = replaces.into_iter().map(|(id, attempt)| {
                    let tag = LauncherTag {
                        id,
                        name: launcher.tag.given_name().map(Name::from),
                        attempt,
                    };
                    Launcher { replaced_attempt: Some(attempt), ..Launcher::begun(tag) }
                });
                let copies = Vec::from_iter(replaced.chain([launcher.clone()]));
                check_room(draft.state(), context, &batch, &copies)?;
                record(draft, &batch, copies);
                self.hear(&batch, &launcher, Pulse { beat, is_given_up: false }, context.now);
                let (state, id, name) =
                    (draft.state(), &launcher.tag.id, launcher.tag.given_name());
                let unfinished = state.launchers.unfinished_of(&batch);
                let as_lease = name.map(|it| name_of_lease(crc32fast::hash(it.as_bytes())));
                let namesakes = unfinished.filter(|it| {
                    name.is_some() && [name, as_lease.as_deref()].contains(&it.tag.given_name())
                });
                let listed = namesakes.chain(state.launchers.get(&batch, id));
                let shows_batch =
                    launcher.state == LauncherState::Failed && state.knows_batch(&batch, Some(id));
                let roll = Roll { shows_batch, ..self.roll(state, &batch, listed, context.now) };
                Ok(Reply::Launchers(vec![roll]))
            }
            LauncherCommand::List(questions) => {
                let state @ State { launchers, .. } = draft.state();
                let answer = |(batch, wanted): &(Name, Wanted)| match wanted {
                    Wanted::All => self.roll(state, batch, launchers.of(batch), context.now),
                    Wanted::UnfinishedAnd(ids) => {
                        let named = ids.iter().filter_map(|id| launchers.get(batch, id));
                        self.roll(
                            state,
                            batch,
                            launchers.unfinished_of(batch).chain(named),
                            context.now,
                        )
                    }
                };
                Ok(Reply::Launchers(questions.iter().map(answer).collect()))
            }
            // A full place needs this before it can forget the batch, so there is no check for room.
            LauncherCommand::Learn { batch, sightings } => {
                let mut closed = BTreeSet::new();
                for Sighting { launcher, pulse, .. } in &sightings {
                    if launcher.state == LauncherState::Closed {
                        closed.insert(launcher.tag.id.clone());
                    } else if pulse.is_given_up {
                        self.hear(&batch, launcher, *pulse, context.now);
                    }
                }
                record(draft, &batch, sightings.into_iter().map(|it| it.launcher).collect());
                match !closed.is_empty() && draft.state().has_claims_in_doubt(&batch, &closed) {
                    true => Err(Rejection::Busy),
                    false => Ok(Reply::Done),
                }
            }
        }
    }

    fn hear(&mut self, batch: &Name, launcher: &Launcher, pulse: Pulse, now: Moment) -> Sighting {
        if !launcher.is_unfinished() {
            return Sighting::of(launcher.clone());
        }
        let heard = self.heard.entry((batch.clone(), launcher.tag.id.clone()));
        let (known, heard_at) = heard.or_insert((pulse, now));
        if pulse.beat > known.beat {
            *heard_at = now;
        }
        *known = pulse.max(*known);
        Sighting { launcher: launcher.clone(), pulse: *known, silence: now.since(*heard_at) }
    }

    fn roll<'a>(
        &mut self,
        state: &State,
        batch: &Name,
        launchers: impl Iterator<Item = &'a Launcher>,
        now: Moment,
    ) -> Roll {
        let mut roll = Roll {
            launchers: BTreeMap::new(),
            shows_batch: state.has_launchers(batch, None),
            is_cancelled: state.cancellations.cancelled_batches.contains(batch),
        };
        launchers.for_each(|launcher| roll.add(self.hear(batch, launcher, Pulse::default(), now)));
        roll
    }

    fn prune(&mut self, State { launchers, .. }: &State) {
        if self.heard.len() > self.len_max {
            self.heard.retain(|(batch, id), _| {
                launchers.get(batch, id).is_some_and(Launcher::is_unfinished)
            });
            self.len_max = 2 * self.heard.len();
        }
    }
}

/// Makes a change only if the copies say something new, so a launcher's pulse writes nothing.
fn record(draft: &mut Draft, batch: &Name, copies: Vec<Launcher>) {
    let state = draft.state();
    let news = copies.into_iter().filter_map(|copy| state.launchers.news_in(batch, copy));
    let news = Vec::from_iter(news.map(|launcher| (batch.clone(), launcher)));
    if !news.is_empty() && !state.forgotten.contains(batch) {
        draft.change(Change::Launchers(news));
    }
}

/// Only a new launcher needs room, so one that has begun can always finish.
fn check_room(
    state: &State,
    context: Context<'_>,
    batch: &Name,
    copies: &[Launcher],
) -> Result<(), Rejection> {
    let new = copies.iter().filter(|it| state.launchers.get(batch, &it.tag.id).is_none());
    let bytes = new.map(|launcher| launcher.size_bytes(batch) as u64).sum();
    if bytes == 0 || state.forgotten.contains(batch) {
        return Ok(());
    }
    // A launcher is enough for a batch to exist, and so for its name to be kept for ever.
    let held_bytes = state.usage_of(owner_of(batch)).name_bytes;
    room::check(state, context, Priority::Small, room::Holding::of(held_bytes), bytes).map_err(
        |lack| match lack {
            Lack::Memory => Rejection::ShortOfMemory,
            Lack::Disk => Rejection::ShortOfDisk,
        },
    )
}
