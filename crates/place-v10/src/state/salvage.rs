//! Salvage: saving what a surviving replica of a lost place still has.

use std::sync::Arc;

use super::State;
use crate::agent::leftovers::{Leftover, Leftovers, Origin};
use crate::agent::report::{Outcome, Report};
use crate::command::{Evidence, Found, Salvaged, SalvagedLeftovers, Trust};
use crate::home::{Home, Launch, Remains};
use waypoint_primitives::ids::{AgentId, LaunchKey, Name, PlaceId, Timestamp};

/// Two times of day that are further apart than this cannot both be right.
const CLOCK_ERROR_SECONDS_MAX: f64 = 2.0;

impl State {
    pub(super) fn keep_salvaged(&mut self, at: PlaceId, given: Salvaged) {
        let Salvaged { clock, batch, outcomes, mut agents, left, printed, leftovers, .. } = given;
        let key = |id: &Name| LaunchKey { batch: batch.clone(), id: id.clone() };
        let latest = self.time_of_day().after_seconds(CLOCK_ERROR_SECONDS_MAX);
        let Some(home) = self.homes.get_mut(&at).filter(|_| !self.forgotten.contains(&batch))
        else {
            return;
        };
        for mut found in outcomes {
            // A time in the future comes from a wrong clock, and must not count against the outcome.
            if found.evidence.ended_at > latest {
                found.evidence.ended_at = Timestamp::default();
            }
            keep_outcome(home, key(&found.outcome.id), found);
        }
        left.into_iter().for_each(|(id, agent, saved)| home.keep_left(&key(&id), agent, saved));
        leftovers.into_iter().for_each(|each| home.keep_salvaged(&batch, each));
        // Replicas come in any order, and some are far behind.
        agents.retain(|(id, copy)| {
            // A report whose state is yet to come must not pass for the state, nor replace one.
            if copy.saved_bytes() == 0 && !copy.is_state_left {
                return !home.newest_images.contains_key(&(key(id), copy.agent));
            }
            let newest = home.newest_images.entry((key(id), copy.agent)).or_default();
            *newest = (copy.progress(), clock).max(*newest);
            *newest == (copy.progress(), clock)
        });
        let is_due = self.loss_recovery.is_judgement_due();
        for (id, copy) in &agents {
            if is_due || home.may_yet_learn_of(&key(id)) {
                home.remains.entry(key(id)).or_default().agents.insert(copy.agent, copy.clone());
            }
        }
        for (id, printed) in printed {
            if is_due || home.may_yet_learn_of(&key(&id)) {
                let kept = &mut home.remains.entry(key(&id)).or_default().printed;
                if kept.extent() <= printed.extent() {
                    *kept = printed;
                }
            } else if home.outcome(&key(&id)).is_none_or(|it| !it.output.starts_with(&printed.text))
            {
                let (age, output) =
                    (printed.text.len(), Leftover::output(AgentId::FIRST, &printed.text));
                home.keep_salvaged(&batch, salvaged(id, Origin::Output, age as u64, [output]));
            }
        }
        for (id, copy) in agents {
            self.add_state(at, &key(&id), copy);
        }
    }

    /// Gives the report on a lost agent a newer whole state. Readers of results are not shown those, so they
    /// see no change.
    fn add_state(&mut self, at: PlaceId, key: &LaunchKey, copy: Report) {
        let mut is_taken = false;
        self.with_launch(at, key, |launch, _| is_taken = launch.add_state(&copy));
        let Some(home) = self.homes.get_mut(&at) else { return };
        let Some(batch) = home.batches.get_mut(&key.batch) else { return };
        batch.programs.extend(copy.program().filter(|_| is_taken));
        let outcome = batch.outcomes.get_with_states(&key.id);
        let is_unknown = match (&outcome, batch.running.get(&key.id)) {
            (Some(outcome), _) => {
                outcome.has_suffered_a_loss() && outcome.reports().all(|it| it.agent != copy.agent)
            }
            (_, Some(launch)) => {
                !self.loss_recovery.is_judgement_due() && !launch.knows(copy.agent)
            }
            _ => false,
        };
        if is_unknown {
            let (origin, state) = (Origin::Agent(copy.agent), state_in(&copy));
            home.keep_salvaged(&key.batch, salvaged(key.id.clone(), origin, 0, state));
        } else if let Some(mut outcome) = outcome
            && Arc::make_mut(&mut outcome).reports_mut().any(|it| it.take_newer_state(&copy))
        {
            home.replace_outcome(&key.batch, outcome);
        }
    }

    /// Ends a launch with its salvaged outcome if there is one, and otherwise fails its lost agents.
    pub(super) fn judge_launch(&mut self, home: PlaceId, key: &LaunchKey, lost_place: PlaceId) {
        let salvaged = self.homes.get_mut(&home).and_then(|home| home.salvaged.remove(key));
        let remains = self.take_remains(home, key);
        if let Some(batch) = self.homes.get_mut(&home).and_then(|it| it.batches.get_mut(&key.batch))
        {
            batch.programs.extend(remains.agents.values().filter_map(Report::program));
        }
        let evidence = salvaged.as_ref().map(|found| found.evidence);
        let mut may_have_ended = false;
        self.with_launch(home, key, |launch, effects| {
            may_have_ended = launch.is_rebuilt() && !launch.was_seen_alive();
            if let Some(found) = salvaged.filter(|_| may_have_ended) {
                return launch.end_with(Arc::unwrap_or_clone(found.outcome), effects);
            }
            launch.hear_of_salvaged(remains);
            launch.judge(lost_place, effects)
        });
        if may_have_ended {
            self.allow_correction(home, key, evidence);
        }
    }

    fn take_remains(&mut self, home: PlaceId, key: &LaunchKey) -> Remains {
        self.homes.get_mut(&home).and_then(|home| home.remains.remove(key)).unwrap_or_default()
    }

    /// Gives what has been salvaged to a launch that was reported as lost without being judged.
    pub(super) fn add_salvaged(&mut self, home: PlaceId, key: &LaunchKey) {
        self.allow_correction(home, key, None);
        for copy in self.take_remains(home, key).agents.into_values() {
            self.add_state(home, key, copy);
        }
    }

    /// Makes the launch's outcome provisional, if it has one.
    fn allow_correction(&mut self, home: PlaceId, key: &LaunchKey, evidence: Option<Evidence>) {
        let now = self.time_of_day();
        let Evidence { trust, ended_at, judged_at } =
            evidence.unwrap_or(Evidence::new(Trust::Unknown, Timestamp::default()));
        let evidence =
            Evidence { trust, ended_at: ended_at.min(now), judged_at: judged_at.min(now) };
        let Some(home) = self.homes.get_mut(&home) else { return };
        let batch = home.batches.get_mut(&key.batch);
        let Some(batch) = batch.filter(|it| it.outcomes.contains(&key.id)) else { return };
        batch.provisional.insert(key.id.clone(), evidence);
        if let Some(found) = home.salvaged.remove(key) {
            keep_outcome(home, key.clone(), found);
        }
    }
}

fn salvaged(
    id: Name,
    origin: Origin,
    age: u64,
    items: impl IntoIterator<Item = Leftover>,
) -> SalvagedLeftovers {
    SalvagedLeftovers { id, origin, age, leftovers: Arc::new(items.into_iter().collect()) }
}

fn state_in(report: &Report) -> Option<Leftover> {
    Some(Leftover::of_state(report.agent, report.failure.saved.as_ref()?))
}

/// All that an outcome holds, for a launch that keeps another outcome.
fn all_in(outcome: &Outcome) -> Leftovers {
    let result = outcome.result.as_ref().ok().and_then(|json| {
        state_in(&Report::bare("", "", PlaceId::default()).with_result(json.clone()))
    });
    let states = outcome.reports().filter_map(state_in);
    let output = Leftover::output(AgentId::FIRST, &outcome.output);
    let own = outcome.leftovers.iter().flat_map(|it| it.items().iter().cloned());
    result.into_iter().chain(states).chain([output]).chain(own).collect()
}

fn awaits_judgement(home: &Home, key: &LaunchKey) -> bool {
    !home.has_record_of(key) || home.launch(key).is_some_and(Launch::is_rebuilt)
}

/// Keeps an outcome until its launch is judged, or corrects a provisional one with it.
fn keep_outcome(home: &mut Home, key: LaunchKey, found: Found) {
    if awaits_judgement(home, &key) {
        let kept = home.salvaged.entry(key).or_insert_with(|| found.clone());
        if kept.evidence.yield_to(found.evidence) || completes(&found.outcome, &kept.outcome) {
            kept.outcome = found.outcome;
        }
    } else if let Some(batch) = home.batches.get_mut(&key.batch)
        && let Some(evidence) = batch.provisional.get_mut(&key.id)
    {
        if evidence.yield_to(found.evidence) {
            return home.replace_outcome(&key.batch, found.outcome);
        }
        // Every replica sends every outcome, and to read the one that is kept takes time.
        let is_late = found.evidence.ended_at > evidence.judged_at;
        let may_add = is_late || found.outcome.saved_bytes() > 0;
        let Some(kept) = may_add.then(|| batch.outcomes.get_with_states(&key.id)).flatten() else {
            return;
        };
        if completes(&found.outcome, &kept) {
            home.replace_outcome(&key.batch, found.outcome);
        } else if is_late && shown(&found.outcome) != shown(&kept) {
            let leftovers = Arc::new(all_in(&found.outcome));
            let (id, origin, age) = (key.id, Origin::Outcome, leftovers.size_bytes() as u64);
            home.keep_salvaged(&key.batch, SalvagedLeftovers { id, origin, age, leftovers });
        }
    }
}

/// Whether `kept` is the same outcome, and has come without its whole states.
fn completes(whole: &Outcome, kept: &Outcome) -> bool {
    kept.saved_bytes() == 0 && whole.saved_bytes() > 0 && shown(whole) == *kept
}

/// An outcome as `results` shows it.
fn shown(outcome: &Outcome) -> Outcome {
    let mut shown = outcome.clone();
    shown.drop_states();
    shown
}
