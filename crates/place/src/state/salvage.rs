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
//!
//! What a replica has and no outcome can show is kept as leftovers (`leftovers.rs`): messages, output and agents
//! that come too late, and the outcome that was not believed. If the home has no room, it takes only what
//! `results` shows, or nothing at all (`leader/salvage.rs`), and the node sends the command again later.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::{Encoding, ProgramHash, SavedState};

use super::{Event, State};
use crate::agent::cancellation::Cancellation;
use crate::agent::launch::{KnownLaunch, Terms};
use crate::agent::leftovers::{Leftover, LeftoverKind, Leftovers, Origin};
use crate::agent::post::{End, Post};
use crate::agent::report::{Outcome, Report};
use crate::agent::resident::{Form, Resident};
use crate::command::{Command, Evidence, Found, Salvaged, SalvagedLeftovers, Trust};
use crate::common::directory::{Directory, Standing};
use crate::home::{Home, Launch, Loss, Remains};
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Timestamp};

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
            let (outcomes, agents, left, printed, leftovers) = Default::default();
            parts.push(Salvaged {
                era,
                clock,
                batch,
                program,
                outcomes,
                agents,
                left,
                printed,
                leftovers,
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
            outcomes_of(home, 0).map(|(batch, found)| (*id, batch, found.outcome))
        })
    }

    /// The state `later`, whose further records may never have been committed. A launch that ends in one of them is
    /// reported as lost, with what it returned or held then.
    pub fn with_doubtful_records(self, later: State) -> State {
        // These records must not make the replica seem more up to date than another.
        let mut state = State { clock: self.clock, ..later };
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
                    let outcome = Outcome {
                        result: Err(report.into()),
                        output,
                        after_gap_bytes: 0,
                        arrival: Vec::new(),
                        trace: None,
                        ..outcome
                    };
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
                let mut program = found.outcome.program();
                if program.take_if(|program| !has_program(*program)).is_some() {
                    Arc::make_mut(&mut found.outcome).drop_states();
                }
                parts
                    .with_room(*id, batch, program, found.outcome.size_bytes())
                    .outcomes
                    .push(found);
            }
            let printed = home.running_from(None).map(|(key, launch)| (key, launch.printed()));
            for (key, printed) in printed.filter(|(_, it)| !it.is_blank()) {
                let part = parts.with_room(
                    *id,
                    &key.batch,
                    None,
                    crate::common::sizes::PRINTED + printed.size_bytes(),
                );
                part.printed.push((key.id, printed));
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
        for (home, batch, salvaged) in self.leftovers(is_lost) {
            let (program, bytes) = (salvaged.leftovers.program(), salvaged.leftovers.size_bytes());
            if program.is_none_or(&has_program) {
                parts.with_room(home, &batch, program, bytes).leftovers.push(salvaged);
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

    /// The messages and output that were waiting here, and what lost homes had been given by other replicas. Each
    /// comes with its home and its batch.
    fn leftovers(
        &self,
        is_lost: impl Fn(PlaceId) -> bool,
    ) -> Vec<(PlaceId, Name, SalvagedLeftovers)> {
        let (mut all, mut mail) = (Vec::new(), BTreeMap::<_, Vec<Leftover>>::new());
        let mut add =
            |home, key: &LaunchKey, item| mail.entry((home, key.clone())).or_default().push(item);
        for (_, resident) in self.residents.iter() {
            let Terms { launch, home, .. } = &*resident.terms;
            for boundary in resident.boundaries.iter() {
                boundary
                    .inbox
                    .iter()
                    .for_each(|it| add(*home, launch, message(boundary.agent, it)));
            }
        }
        for (id, home) in self.homes_held().filter(|(id, _)| is_lost(**id)) {
            for (key, launch) in home.running_from(None) {
                let unread = launch.unread().flat_map(|(machine, posts)| mail_in(machine, posts));
                launch.unreceived().chain(unread).for_each(|item| add(*id, &key, item));
            }
            for (name, batch) in &home.batches {
                for ((launch, origin), (age, leftovers)) in batch.salvaged.clone() {
                    let salvaged = SalvagedLeftovers { id: launch, origin, age, leftovers };
                    all.push((*id, name.clone(), salvaged));
                }
            }
        }
        for (home, letter) in self.outbox.posts() {
            mail_in(letter.machine, &letter.posts).for_each(|it| add(home, &letter.launch, it));
        }
        for ((home, LaunchKey { batch, id }), items) in mail {
            all.push((home, batch, salvaged(id, Origin::Mail(self.id), self.clock.0, items)));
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
    /// `hides_launches` says whether the loss of this place has put all the batches of the time in doubt.
    pub fn salvage_launches(
        &self,
        directory: &Directory,
        hides_launches: bool,
    ) -> Vec<(PlaceId, Command)> {
        let mut by_registrar: BTreeMap<PlaceId, Vec<KnownLaunch>> = BTreeMap::new();
        let is_lost =
            |it: &KnownLaunch| matches!(directory.standing(it.home), Standing::Lost { .. });
        for launch in self.known_launches().filter(is_lost) {
            let mut launch = self.loss_recovery.with_doubt(launch);
            launch.is_batch_in_doubt |= hides_launches;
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

    /// The size of the salvaged outcomes that wait to be judged. `size_bytes` leaves them out.
    pub fn unjudged_bytes(&self) -> u64 {
        let found = self.homes.values().flat_map(|home| home.salvaged.values());
        found.map(|it| it.outcome.size_bytes() as u64).sum()
    }

    /// Takes out the outcomes that another replica has sent with the same evidence, and that wait to be judged.
    pub(crate) fn drop_known_outcomes(&self, at: PlaceId, given: &mut Salvaged) {
        let Some(home) = self.homes.get(&at) else { return };
        given.outcomes.retain(|found| {
            let key = LaunchKey { batch: given.batch.clone(), id: found.outcome.id.clone() };
            !awaits_judgement(home, &key) || home.salvaged.get(&key) != Some(found)
        });
    }

    /// The size of the whole states and leftovers of which the home `at` has no copy from another replica.
    pub(crate) fn new_state_bytes(&self, at: PlaceId, given: &Salvaged) -> usize {
        let Some(home) = self.homes.get(&at).filter(|_| !self.forgotten.contains(&given.batch))
        else {
            return 0;
        };
        let batch = home.batch(&given.batch);
        let key = |id: &Name| LaunchKey { batch: given.batch.clone(), id: id.clone() };
        let outcomes =
            given.outcomes.iter().map(|it| &it.outcome).filter(|it| it.saved_bytes() > 0);
        let outcomes = outcomes.map(|outcome| {
            let kept = home.salvaged.get(&key(&outcome.id)).map(|found| found.outcome.clone());
            let kept = kept.or_else(|| batch?.outcomes.get_with_states(&outcome.id));
            outcome.saved_bytes().saturating_sub(kept.map_or(0, |kept| kept.saved_bytes()))
        });
        let is_new = |id, agent| !home.newest_images.contains_key(&(key(id), agent));
        let agents = given.agents.iter().filter(|(id, it)| is_new(id, it.agent));
        let agents = agents.map(|(_, it)| it.saved_bytes());
        let left = given.left.iter().filter_map(|(id, agent, saved)| {
            batch.and_then(|it| it.left_state(id, *agent)).is_none().then_some(saved.bytes.len())
        });
        let leftovers = given.leftovers.iter().filter_map(|it| {
            let is_kept =
                batch.is_some_and(|batch| batch.salvaged.contains_key(&(it.id.clone(), it.origin)));
            (!is_kept).then(|| it.leftovers.size_bytes())
        });
        outcomes.chain(agents).chain(left).chain(leftovers).sum()
    }

    pub(super) fn keep_salvaged(&mut self, at: PlaceId, given: Salvaged, events: &mut Vec<Event>) {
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
                home.remains.entry(key(&id)).or_default().printed.merge(printed);
            } else if home.outcome(&key(&id)).is_none_or(|it| !it.output.starts_with(&printed.text))
            {
                let (age, output) =
                    (printed.text.len(), Leftover::output(AgentId::FIRST, &printed.text));
                home.keep_salvaged(&batch, salvaged(id, Origin::Output, age as u64, [output]));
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

fn salvaged(
    id: Name,
    origin: Origin,
    age: u64,
    items: impl IntoIterator<Item = Leftover>,
) -> SalvagedLeftovers {
    SalvagedLeftovers { id, origin, age, leftovers: Arc::new(items.into_iter().collect()) }
}

fn message(to: AgentId, parcel: &Bytes) -> Leftover {
    Leftover::parcel(LeftoverKind::Message, to, parcel.clone())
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

/// The messages and the output in one of a machine's letters.
fn mail_in(machine: AgentId, posts: &[Post]) -> impl Iterator<Item = Leftover> {
    posts.iter().flat_map(move |post| match post {
        Post::Output(text) => vec![Leftover::output(machine, text)],
        Post::Send { to, message: parcel } => vec![message(*to, parcel)],
        Post::Ended { agent, inbox, .. } => inbox.iter().map(|it| message(*agent, it)).collect(),
        _ => Vec::new(),
    })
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
