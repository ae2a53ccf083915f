//! Judging a launch after a loss, by what witnesses and surviving replicas have sent to its home.
//!
//! The stand-in keeps the outcomes that it is sent, and gives each to its launch when the loss recovery
//! judges that launch. A replica's outcome alone never creates a launch, because it may come from an entry that
//! was never committed. In the same way, each home keeps the last states that the lost place had of its
//! agents, and their output. A launch that no other place knew of is named, and so judged, only after the
//! loss recovery. Its outcome and its states wait for that.
//!
//! Outcomes for which the stand-in has no room are only *promised*. Their launches are not reported as lost, and get
//! those outcomes whenever they fit.
//!
//! **A judgement is final.** Loss recovery cannot wait for a node that is down, because it may never return. Whatever
//! its replica brings later changes no report, and is only kept beside the outcome, as leftovers (`agent/leftovers.rs`).

use std::sync::Arc;

use super::salvage::salvaged;
use super::{Event, State};
use crate::agent::cancellation::Cancellation;
use crate::agent::leftovers::{Leftover, Leftovers, Origin};
use crate::agent::report::{Outcome, Report};
use crate::command::{Found, Salvaged, SalvagedLeftovers, Trust};
use crate::common::version::{VERSION_14, VERSION_16};
use crate::home::{Home, Launch, Remains};
use crate::ids::{AgentId, LaunchKey, Name, PlaceId};

impl State {
    /// Takes out the outcomes that the home `at` has from other sources. Of those that come too late, it leaves what
    /// can be kept beside the launch's outcome.
    pub(crate) fn drop_known_outcomes(&self, at: PlaceId, given: &mut Salvaged) {
        let Some(home) = self.homes.get(&at) else { return };
        for found in std::mem::take(&mut given.outcomes) {
            let key = LaunchKey { batch: given.batch.clone(), id: found.outcome.id.clone() };
            if home.outcomes(&key.batch).contains(&key.id) {
                if let Some(kept) = home.outcomes(&key.batch).get_with_failures(&key.id) {
                    add_late_outcome(given, &found.outcome, &kept);
                }
                continue;
            }
            match home.salvaged.read(&key).filter(|kept| kept.outcome == found.outcome) {
                Some(kept) if kept.trust < found.trust => {
                    given.confirmed.push((key.id, found.trust))
                }
                Some(_) => {}
                None => given.outcomes.push(found),
            }
        }
    }

    /// The size of the whole states and leftovers of which the home `at` has no copy from another replica.
    pub(crate) fn new_state_bytes(&self, at: PlaceId, given: &Salvaged) -> usize {
        let Some(home) = self.homes.get(&at).filter(|_| !self.forgotten.contains(&given.batch))
        else {
            return 0;
        };
        let key = |id: &Name| LaunchKey { batch: given.batch.clone(), id: id.clone() };
        let outcomes =
            given.outcomes.iter().map(|it| &it.outcome).filter(|it| it.saved_bytes() > 0);
        let outcomes = outcomes.map(|outcome| {
            let kept = home.salvaged.read(&key(&outcome.id)).map(|found| found.outcome.clone());
            let kept = kept.or_else(|| home.outcomes(&given.batch).get_with_states(&outcome.id));
            outcome.saved_bytes().saturating_sub(kept.map_or(0, |kept| kept.saved_bytes()))
        });
        let is_new = |id, agent| !home.newest_images.contains(&(key(id), agent));
        let agents = given.agents.iter().filter(|(id, it)| is_new(id, it.agent));
        let agents = agents.map(|(_, it)| it.saved_bytes());
        let left = given.left.iter().filter_map(|(id, agent, saved)| {
            home.left_state(&key(id), *agent).is_none().then_some(saved.bytes.len())
        });
        let leftovers = given.leftovers.iter().filter_map(|it| {
            let is_kept = home.leftovers_from(&given.batch, &it.id, it.origin).is_some();
            (!is_kept).then(|| it.leftovers.size_bytes())
        });
        outcomes.chain(agents).chain(left).chain(leftovers).sum()
    }

    pub(super) fn keep_salvaged(&mut self, at: PlaceId, given: Salvaged, events: &mut Vec<Event>) {
        let Salvaged { clock, batch, mut outcomes, mut agents, .. } = given;
        let version = self.version;
        let key = |id: &Name| LaunchKey { batch: batch.clone(), id: id.clone() };
        let Some(home) = self.homes.get_mut(&at).filter(|_| !self.forgotten.contains(&batch))
        else {
            return;
        };
        outcomes.extend(given.confirmed.into_iter().filter_map(|(id, trust)| {
            Some(Found { outcome: home.salvaged.read(&key(&id))?.outcome.clone(), trust })
        }));
        let arrived: Vec<LaunchKey> = outcomes.iter().map(|it| key(&it.outcome.id)).collect();
        for (id, trust) in given.promised {
            if is_promise_news(home, &key(&id), trust) {
                home.promised.insert(key(&id), trust);
            }
        }
        outcomes.into_iter().for_each(|found| keep_outcome(home, key(&found.outcome.id), found));
        given.left.into_iter().for_each(|(id, agent, it)| home.keep_left(&key(&id), agent, it));
        given.leftovers.into_iter().for_each(|each| home.keep_salvaged(&batch, each, version));
        // Replicas come in any order, and some are far behind.
        agents.retain(|(id, copy)| {
            // A report whose state is yet to come must not pass for the state, nor replace one.
            if copy.saved_bytes() == 0 && !copy.is_state_left {
                return !home.newest_images.contains(&(key(id), copy.agent));
            }
            let newest =
                home.newest_images.get_or_insert_with(&(key(id), copy.agent), Default::default);
            *newest = (copy.progress(), clock).max(*newest);
            *newest == (copy.progress(), clock)
        });
        for (id, copy) in agents {
            let (is_in_time, home) = (self.is_in_time(at, &key(&id)), self.home_mut(at));
            if is_in_time {
                remains_of(home, &key(&id)).agents.insert(copy.agent, copy);
            } else {
                keep_late_state(home, &key(&id), &copy, version);
            }
        }
        for (id, printed) in given.printed {
            let (is_in_time, home) = (self.is_in_time(at, &key(&id)), self.home_mut(at));
            let outcome = || home.outcomes(&batch).get(&id);
            if is_in_time {
                remains_of(home, &key(&id)).printed.merge(printed);
            } else if outcome().is_none_or(|it| !it.output.starts_with(&printed.text)) {
                let (age, output) =
                    (printed.text.len(), Leftover::output(AgentId::FIRST, &printed.text));
                home.keep_salvaged(
                    &batch,
                    salvaged(id, Origin::Output, age as u64, [output]),
                    version,
                );
            }
        }
        if self.version >= VERSION_16 {
            self.home_mut(at).shelve_salvaged();
        }
        arrived.iter().for_each(|key| self.hear_of_outcome(at, key, events));
    }

    /// Whether what a replica has of this launch can still become part of its outcome.
    fn is_in_time(&self, at: PlaceId, key: &LaunchKey) -> bool {
        (self.is_judgement_due(at, key) && self.is_running(at, key))
            || self.homes.get(&at).is_some_and(|home| home.may_yet_learn_of(key))
    }

    /// Whether the launch has an outcome here that readers may have had from its lost home.
    pub(super) fn may_have_been_shown(&self, at: PlaceId, key: &LaunchKey) -> bool {
        let Some(home) = self.homes.get(&at) else { return false };
        home.salvaged.read(key).is_some_and(|it| it.witness().is_some() || has_witness(home, key))
    }

    /// Makes sure that a launch is judged, if the outcome that has come for it is awaited or is a witness's.
    fn hear_of_outcome(&mut self, at: PlaceId, key: &LaunchKey, events: &mut Vec<Event>) {
        let Some(home) = self.homes.get_mut(&at) else { return };
        let was_awaited =
            home.batches.get_mut(&key.batch).is_some_and(|it| it.awaited.remove(&key.id));
        if (was_awaited || home.salvaged.read(key).is_some_and(|it| it.witness().is_some()))
            && self.rebuild_record(at, key)
            && !self.is_judgement_due(at, key)
        {
            self.judge_launch(at, key, at, events);
        }
    }

    /// A command that only promises these outcomes, unless the home `at` knows that they are to come.
    pub(crate) fn promise_of(&self, at: PlaceId, given: &Salvaged) -> Option<Salvaged> {
        let home = self.homes.get(&at)?;
        let promised = given.outcomes.iter().filter_map(|Found { outcome, trust }| {
            // Any replica of that home will do.
            let Trust::Logged { era, .. } = *trust else { return None };
            let trust = Trust::Logged { era, term: 0 };
            let key = LaunchKey { batch: given.batch.clone(), id: outcome.id.clone() };
            is_promise_news(home, &key, trust).then_some((key.id, trust))
        });
        let (batch, promised) = (given.batch.clone(), Vec::from_iter(promised));
        (!promised.is_empty()).then(|| Salvaged { batch, promised, ..Salvaged::default() })
    }

    /// The sources of awaited outcomes may now be lost, so those launches must be judged again.
    pub(super) fn stop_awaiting_outcomes(&mut self) {
        let mut awaited = Vec::new();
        for (at, home) in &mut self.homes {
            for (name, batch) in home.batches.active_mut() {
                let ids = std::mem::take(&mut batch.awaited).into_iter();
                awaited.extend(ids.map(|id| (*at, LaunchKey { batch: name.clone(), id })));
            }
        }
        awaited.iter().for_each(|(at, key)| _ = self.rebuild_record(*at, key));
    }

    /// Ends a launch with the outcome that it had, if that is known, and otherwise fails its lost agents.
    pub(super) fn judge_launch(
        &mut self,
        at: PlaceId,
        key: &LaunchKey,
        lost_place: PlaceId,
        events: &mut Vec<Event>,
    ) {
        self.restore_particulars(at, key);
        let Some(home) = self.homes.get_mut(&at) else { return };
        let is_awaited = home.promised.get(key).is_some_and(|it| Some(*it) > trust_of(home, key));
        let is_promised_by_witness = has_witness(home, key);
        let (found, remains) =
            if is_awaited { Default::default() } else { take_salvaged(home, key) };
        let witness = found.as_ref().and_then(Found::witness);
        let may_have_been_shown = witness.is_some() || is_promised_by_witness;
        // An earlier loss recovery has reported these.
        for copy in remains.agents.values() {
            if home.whole_launch(key).is_some_and(|it| it.has_seen_end_of(copy.agent)) {
                keep_late_state(home, key, copy, self.version);
            }
        }
        // The second place that knew of a message from outside may have been lost too.
        let had_mail = self.version >= VERSION_14
            && home.leftovers_from(&key.batch, &key.id, Origin::Mail(at)).is_some();
        let lacks_mail =
            had_mail || (self.may_have_lost_mail(at, key) && self.is_awaiting_owner(at, key));
        self.with_launch(at, key, events, |launch, effects| {
            if lacks_mail && launch.was_seen_alive() {
                launch.hear_of_lost_mail();
            }
            let is_known_to_have_ended = is_awaited || may_have_been_shown;
            // A launch that an earlier loss has stopped can leave agents behind.
            if is_known_to_have_ended && launch.was_seen_alive() {
                launch.stop_after_gap(Cancellation::HomeLost, effects);
            }
            match found {
                _ if is_awaited => {}
                Some(found) if is_known_to_have_ended || !launch.has_outlived_its_home() => {
                    launch.end_with(Arc::unwrap_or_clone(found.outcome), effects)
                }
                _ => {
                    launch.hear_of_salvaged(remains);
                    launch.judge(lost_place, effects)
                }
            }
        });
        self.end_launch(at, key, events);
        let (now, elsewhere) =
            (self.time_of_day(), witness.filter(|it| self.counts_as_witness(*it)));
        let Some(home) = self.homes.get_mut(&at) else { return };
        if is_awaited {
            home.batch_mut(&key.batch).awaited.insert(key.id.clone());
            home.remove_record(key, |_| ());
        } else if may_have_been_shown {
            home.copies.drop_arguments(&key.batch, &key.id);
            home.with_outcomes(&key.batch, |batch, store| {
                batch.show_returned(store, elsewhere, now)
            });
        }
    }

    /// Ends a launch of which no surviving place had a trace, and which may therefore have run before.
    pub(super) fn end_untraced(
        &mut self,
        at: PlaceId,
        key: &LaunchKey,
        mut report: Report,
        events: &mut Vec<Event>,
    ) {
        let Some(home) = self.homes.get_mut(&at) else { return };
        if home.promised.contains_key(key) || home.salvaged.contains(key) {
            return self.judge_launch(at, key, at, events);
        }
        let (_, mut remains) = take_salvaged(home, key);
        if let Some(main) = remains.agents.remove(&AgentId::FIRST) {
            report = report.with_state_of(main);
        }
        remains.agents.values().for_each(|copy| keep_late_state(home, key, copy, self.version));
        self.with_launch(at, key, events, |launch, effects| launch.abandon(report, effects));
    }
}

fn is_promise_news(home: &Home, key: &LaunchKey, trust: Trust) -> bool {
    home.promised.get(key).copied().max(trust_of(home, key)) < Some(trust) && is_unjudged(home, key)
}

fn trust_of(home: &Home, key: &LaunchKey) -> Option<Trust> {
    home.salvaged.read(key).map(|it| it.trust)
}

/// Whether a witness has promised the launch's outcome.
fn has_witness(home: &Home, key: &LaunchKey) -> bool {
    matches!(home.promised.get(key), Some(Trust::Logged { term: u64::MAX, .. }))
}

fn remains_of<'a>(home: &'a mut Home, key: &LaunchKey) -> &'a mut Remains {
    home.remains.get_or_insert_with(key, Remains::default)
}

fn take_salvaged(home: &mut Home, key: &LaunchKey) -> (Option<Found>, Remains) {
    let remains = home.remains.remove(key).unwrap_or_default();
    if let Some(batch) = home.batches.get_mut(&key.batch) {
        batch.programs.extend(remains.agents.values().filter_map(Report::program));
    }
    home.promised.remove(key);
    (home.salvaged.remove(key), remains)
}

fn is_unjudged(home: &Home, key: &LaunchKey) -> bool {
    home.launch(key).is_none_or(Launch::is_rebuilt) && !home.outcomes(&key.batch).contains(&key.id)
}

/// Keeps an outcome until its launch is judged.
fn keep_outcome(home: &mut Home, key: LaunchKey, found: Found) {
    if is_unjudged(home, &key) {
        let kept = home.salvaged.get_or_insert_with(&key, || found.clone());
        let is_better = match without_states(&found.outcome) == without_states(&kept.outcome) {
            true => found.outcome.saved_bytes() > kept.outcome.saved_bytes(),
            false => found.trust > kept.trust,
        };
        kept.trust = kept.trust.max(found.trust);
        if is_better {
            kept.outcome = found.outcome;
        }
    }
}

fn add_late_outcome(given: &mut Salvaged, late: &Outcome, kept: &Outcome) {
    let leftovers = if without_states(late) != without_states(kept) {
        kept.has_suffered_a_loss().then(|| Arc::new(all_in(late)))
    } else if kept.saved_bytes() == 0 {
        for Report { agent, failure, .. } in late.reports() {
            given.left.extend(failure.saved.clone().map(|saved| (late.id.clone(), *agent, *saved)));
        }
        late.leftovers.clone()
    } else {
        None
    };
    if let Some(leftovers) = leftovers {
        let (id, origin, age) = (late.id.clone(), Origin::Outcome, leftovers.size_bytes() as u64);
        given.leftovers.push(SalvagedLeftovers { id, origin, age, leftovers });
    }
}

/// Keeps the state of an agent whose launch has been judged, unless a report shows the agent at least as far on.
fn keep_late_state(home: &mut Home, key: &LaunchKey, copy: &Report, version: u8) {
    let is_its = |report: &&Report| report.agent == copy.agent;
    let is_behind = |report: &Report| {
        report.may_be_stale()
            && report.progress() <= copy.progress()
            && report.failure.saved != copy.failure.saved
    };
    let is_news = match home.whole_launch(key) {
        Some(launch) => {
            let mut reports = launch.main_failure().cloned().into_iter().chain(launch.failures());
            reports.find(|it| is_its(&it)).map_or(!launch.knows(copy.agent), |it| is_behind(&it))
        }
        None => home.outcomes(&key.batch).get_with_failures(&key.id).is_some_and(|outcome| {
            outcome.has_suffered_a_loss() && outcome.reports().find(is_its).is_none_or(is_behind)
        }),
    };
    if is_news {
        let (origin, state) = (Origin::Agent(copy.agent), state_in(copy));
        home.keep_salvaged(&key.batch, salvaged(key.id.clone(), origin, 0, state), version);
    }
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

/// An outcome as `results` shows it.
fn without_states(outcome: &Outcome) -> Outcome {
    let mut shown = outcome.clone();
    shown.drop_states();
    shown
}
