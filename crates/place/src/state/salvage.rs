//! Salvage: saving what a surviving replica of a lost place still has.
//!
//! The replica's node turns its state into commands for other places (`node/src/node/salvage.rs`). The
//! stand-in keeps the outcomes that it is sent, and gives each to its launch when the loss recovery
//! judges that launch. An outcome alone never creates a launch, because it may come from an entry that
//! was never committed. In the same way, each home keeps the last states that the lost place had of its
//! agents, and their output. A launch that no other place knew of is named, and so judged, only after the
//! loss recovery. Its outcome and its states wait for that. The stand-in also takes over the states that
//! were left at the lost place (`left.rs`).
//!
//! Loss recovery cannot wait for a node that is down, because it may never return. So an outcome that it
//! gives in the name of a lost home is *provisional*: a replica that comes later may correct it to the
//! outcome that the launch had first. Replicas that are cut off may also run on, and end a launch that has
//! already been reported as lost. That report came first, so it stays. Only the time of day can tell the
//! two cases apart, and a wrong clock can at worst make the cluster keep the other of the two. The
//! time of the first report is salvaged with it, so all this still holds if the stand-in is lost in turn.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::{Encoding, ProgramHash, SavedState};

use super::{Event, State};
use crate::cancellation::Cancellation;
use crate::command::{Command, Evidence, Found, Salvaged, Trust};
use crate::directory::{Directory, Standing};
use crate::home::{Home, Launch, Loss, Remains};
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Timestamp};
use crate::launch::{KnownLaunch, Terms};
use crate::post::{End, Post};
use crate::report::{Outcome, Report};
use crate::resident::{Form, Resident};

/// One command carries outcomes up to about this size, and at least one.
const PART_BYTES_MAX: usize = 1 << 20;

/// Two times of day that are further apart than this cannot both be right.
const CLOCK_ERROR_SECONDS_MAX: f64 = 2.0;

/// Divides what is salvaged among commands, each for one home, one batch and one program.
struct Parts {
    era: Era,
    clock: Timestamp,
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
            let (era, clock, batch) = (self.era, self.clock, batch.clone());
            let (outcomes, agents, left, printed) = Default::default();
            parts.push(Salvaged { era, clock, batch, program, outcomes, agents, left, printed });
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
            outcomes_of(home, 0).map(|(batch, found)| (*id, batch, found.outcome))
        })
    }

    /// The state after records that may never have been committed. A launch that ends in one of them is
    /// reported as lost, with what it returned or held then.
    pub fn with_doubtful_records<'a>(self, records: impl Iterator<Item = &'a Bytes>) -> State {
        // These records must not make the replica seem more up to date than another.
        let mut state = State { clock: self.clock, ..self.clone().with_records(records) };
        let (kind, message) = Cancellation::HomeLost.describe();
        let lost = Report::bare(kind, message, self.id);
        for (id, home) in &mut state.homes {
            let Some(sure) = self.homes.get(id) else { continue };
            for name in home.batches.keys().cloned().collect::<Vec<_>>() {
                let (sure, batch) =
                    (sure.batch(&name), home.batches.entry(name.clone()).or_default());
                for (id, launch) in &mut batch.running {
                    launch.take_back_output(sure.and_then(|it| it.running.get(id)));
                }
                let from = sure.map_or(0, |it| it.outcomes.len());
                let doubtful: Vec<_> = batch.outcomes.with_states_from(from).collect();
                for Outcome { id, .. } in doubtful.iter().map(|it| &**it) {
                    let ended_at = batch.outcomes.ended_at(id).unwrap_or_default();
                    batch.provisional.insert(id.clone(), Evidence::new(Trust::Doubtful, ended_at));
                }
                for outcome in doubtful.into_iter().map(Arc::unwrap_or_clone) {
                    let report = match outcome.result {
                        Ok(json) => lost.clone().with_result(json),
                        Err(report) => lost.clone().with_state_of(*report),
                    };
                    let running = sure.and_then(|it| it.running.get(&outcome.id));
                    let output = running.map_or("", Launch::output).to_owned();
                    let outcome =
                        Outcome { result: Err(report.into()), output, trace: None, ..outcome };
                    home.replace_outcome(&name, Arc::new(outcome));
                }
            }
        }
        state
    }

    /// The commands that give this replica's outcomes and agents to their homes. `term` is that of the
    /// replica's last entry. `has_program` says whether its node can supply a program.
    pub fn salvage_outcomes(
        &self,
        directory: &Directory,
        term: u64,
        has_program: impl Fn(ProgramHash) -> bool,
    ) -> Vec<(PlaceId, Command)> {
        let mut parts = Parts { era: directory.era(), clock: self.clock, all: BTreeMap::new() };
        let is_lost = |id| matches!(directory.standing(id), Standing::Lost { .. });
        for (id, home) in self.homes_held().filter(|(id, _)| is_lost(**id)) {
            for (batch, mut found) in outcomes_of(home, term) {
                let mut program = found.outcome.reports().find_map(Report::program);
                if program.take_if(|program| !has_program(*program)).is_some() {
                    Arc::make_mut(&mut found.outcome).drop_states();
                }
                parts
                    .with_room(*id, batch, program, found.outcome.size_bytes())
                    .outcomes
                    .push(found);
            }
            for (key, launch) in home.running_from(None).filter(|(_, it)| !it.output().is_empty()) {
                let part = parts.with_room(*id, &key.batch, None, launch.output().len());
                part.printed.push((key.id, launch.printed()));
            }
        }
        for (home, launch, report) in self.last_states(is_lost) {
            if report.program().is_none_or(&has_program) {
                let bytes = report.size_bytes() + report.saved_bytes();
                let part = parts.with_room(home, &launch.batch, report.program(), bytes);
                part.agents.push((launch.id, report));
            }
        }
        for (at, launch, agent, saved) in self.left_states() {
            let program = saved.needed_program();
            if is_lost(at) && program.is_none_or(&has_program) {
                let part = parts.with_room(at, &launch.batch, program, saved.bytes.len());
                part.left.push((launch.id, agent, saved));
            }
        }
        let all = parts.all.into_iter();
        let parts =
            all.flat_map(|((home, ..), (parts, _))| parts.into_iter().map(move |it| (home, it)));
        parts.map(|(home, part)| (home, Command::SalvageOutcomes(Box::new(part)))).collect()
    }

    /// A report on each agent whose last state may be nowhere else, with its home and its launch: those that
    /// live here, those whose ends have yet to be delivered, and those whose ends only a lost home has.
    fn last_states(&self, is_lost: impl Fn(PlaceId) -> bool) -> Vec<(PlaceId, LaunchKey, Report)> {
        let mut all = Vec::new();
        for (_, resident) in self.residents.iter() {
            let Terms { launch, home, .. } = &*resident.terms;
            all.extend(self.report_as_lost(resident).map(|it| (*home, launch.clone(), it)));
        }
        for (home, letter) in self.outbox.posts() {
            for post in &letter.posts {
                if let Post::Ended { agent, end, .. } = post {
                    let report = self.report_on_end(*agent, end.clone());
                    all.extend(report.map(|it| (home, letter.launch.clone(), it)));
                }
            }
        }
        for (id, home) in self.homes_held().filter(|(id, _)| is_lost(**id)) {
            for (key, launch) in home.running_from(None) {
                let main =
                    launch.end_of_main().and_then(|it| self.report_on_end(AgentId::FIRST, it));
                let reports = main.into_iter().chain(launch.failures().iter().cloned());
                let reports = reports.chain(launch.returned_children(*id));
                all.extend(reports.map(|it| (*id, key.clone(), it)));
            }
        }
        all
    }

    /// Like an image, a value has no short form, so `results` shows the same whenever the replica comes.
    fn report_on_end(&self, agent: AgentId, end: End) -> Option<Report> {
        let has_failed = matches!(end, End::Failed(_));
        let mut report = end.into_report(Cancellation::PlaceLost, self.id)?;
        report.failure.frames.retain(|_| has_failed);
        Some(Report { agent, ..report })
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

    pub(super) fn keep_salvaged(
        &mut self,
        at: PlaceId,
        salvaged: Salvaged,
        events: &mut Vec<Event>,
    ) {
        let Salvaged { clock, batch, outcomes, mut agents, left, printed, .. } = salvaged;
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
        // Replicas come in any order, and some are far behind.
        agents.retain(|(id, copy)| {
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
                if kept.text.len() < printed.text.len() {
                    *kept = printed;
                }
            }
        }
        for (id, copy) in agents {
            self.add_state(at, &key(&id), copy, events);
        }
    }

    /// Gives the report on a lost agent a newer whole state. Readers of results are not shown those, so they
    /// see no change.
    fn add_state(&mut self, at: PlaceId, key: &LaunchKey, copy: Report, events: &mut Vec<Event>) {
        let mut is_taken = false;
        self.with_launch(at, key, events, |launch, _| is_taken = launch.add_state(&copy));
        let Some(home) = self.homes.get_mut(&at) else { return };
        let Some(batch) = home.batches.get_mut(&key.batch) else { return };
        batch.programs.extend(copy.program().filter(|_| is_taken));
        let Some(mut outcome) = batch.outcomes.get_with_states(&key.id) else { return };
        if Arc::make_mut(&mut outcome).reports_mut().any(|report| report.take_newer_state(&copy)) {
            home.replace_outcome(&key.batch, outcome);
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
        let remains = self.take_remains(home, key);
        if let Some(batch) = self.homes.get_mut(&home).and_then(|it| it.batches.get_mut(&key.batch))
        {
            batch.programs.extend(remains.agents.values().filter_map(Report::program));
        }
        let evidence = salvaged.as_ref().map(|found| found.evidence);
        let mut may_have_ended = false;
        self.with_launch(home, key, events, |launch, effects| {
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
    pub(super) fn add_salvaged(&mut self, home: PlaceId, key: &LaunchKey, events: &mut Vec<Event>) {
        self.allow_correction(home, key, None);
        for copy in self.take_remains(home, key).agents.into_values() {
            self.add_state(home, key, copy, events);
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

/// The outcomes at a home, each with its batch, in a log whose last entry has this term.
fn outcomes_of(home: &Home, term: u64) -> impl Iterator<Item = (&Name, Found)> {
    let trust = if home.loss == Loss::None { Trust::Logged(term) } else { Trust::Continued(term) };
    let ended = home.batches.iter().flat_map(move |(name, batch)| {
        batch.outcomes.with_states_from(0).map(move |outcome| {
            let ended_at = batch.outcomes.ended_at(&outcome.id).unwrap_or_default();
            let provisional = batch.provisional.get(&outcome.id).copied();
            (
                name,
                Found { outcome, evidence: provisional.unwrap_or(Evidence::new(trust, ended_at)) },
            )
        })
    });
    ended.chain(home.salvaged.iter().map(|(key, found)| (&key.batch, found.clone())))
}

/// Keeps an outcome until its launch is judged, or corrects a provisional one with it.
fn keep_outcome(home: &mut Home, key: LaunchKey, found: Found) {
    if !home.has_record_of(&key) || home.launch(&key).is_some_and(Launch::is_rebuilt) {
        let kept = home.salvaged.entry(key).or_insert_with(|| found.clone());
        if kept.evidence.yield_to(found.evidence) {
            kept.outcome = found.outcome;
        }
    } else if let Some(batch) = home.batches.get_mut(&key.batch)
        && batch.provisional.get_mut(&key.id).is_some_and(|it| it.yield_to(found.evidence))
    {
        home.replace_outcome(&key.batch, found.outcome);
    }
}
