//! Salvage: what a surviving replica of a lost place still has, as commands for other places.
//!
//! The replica's node sends them (`node/src/node/salvage.rs`), and `judgement.rs` says what their homes do with them.
//! They carry outcomes, which matter if a witness was lost too, and the last states, mail and output of agents. They also
//! name the launches that no other place may know of, and hand over the states that were left here (`left.rs`).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::{Encoding, SavedState};

use super::salvage_rounds::Parts;
use super::{Item, State};
use crate::agent::cancellation::Cancellation;
use crate::agent::launch::{KnownLaunch, Terms};
use crate::agent::leftovers::{Leftover, LeftoverKind, Origin};
use crate::agent::post::{End, Post};
use crate::agent::report::{Outcome, Report};
use crate::agent::resident::{Form, Resident};
use crate::command::{Command, Found, SalvagedLeftovers, Trust};
use crate::common::directory::{Directory, Standing};
use crate::common::fields::account_for_fields;
use crate::handoff::letter::Letter;
use crate::home::{Home, Launch, LaunchRef};
use crate::ids::{AgentId, LaunchKey, Name, PlaceId};

impl State {
    /// Every row, as its table, its key and its JSON.
    pub fn for_each_row<E>(
        &self,
        visit: impl FnMut(&str, &str, &str) -> Result<(), E>,
    ) -> Result<(), E> {
        self.tables.try_for_each_row(visit)
    }

    /// Every outcome, with its home and its batch.
    pub fn outcomes(&self) -> impl Iterator<Item = (PlaceId, Name, Arc<Outcome>)> {
        self.homes_held().flat_map(|(id, home)| {
            home.batches.iter().flat_map(move |(name, batch)| {
                let all = home.outcome_store.read(batch.outcomes).with_states_from(0);
                all.map(move |it| (*id, name.clone(), it))
            })
        })
    }

    /// The same for the copies that the place keeps as a witness.
    pub fn witnessed_outcomes(&self) -> impl Iterator<Item = (PlaceId, Name, Arc<Outcome>)> {
        let lists = self.homes_held().flat_map(|(_, home)| {
            home.witnessed.iter().map(|(id, list)| (id, home.outcome_store.read(list.outcomes)))
        });
        lists.flat_map(|(id, all)| {
            all.with_states_from(0).map(move |it| (id.home, id.batch.clone(), it))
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
            let is_same = |(own, it): &(_, &Home)| (*own, it.era) == (id, home.era);
            let sure = self.homes_held().find(is_same).map(|(_, home)| home);
            let is_changed = |(key, record): &(LaunchKey, Arc<Launch>)| {
                sure.and_then(|it| it.read_launch(key)).is_none_or(|it| it != *record)
            };
            for key in Vec::from_iter(home.running_from(None).filter(is_changed).map(|it| it.0)) {
                let earlier = sure.and_then(|it| it.whole_launch(&key));
                home.update_record(&key, |launch| launch.take_back_output(earlier));
            }
            let sure_count = |name: &Name| {
                sure.and_then(|it| it.batches.read(name)).map_or(0, |it| it.outcomes.len())
            };
            let longer =
                home.batches.iter().filter(|(name, it)| it.outcomes.len() > sure_count(name));
            for name in Vec::from_iter(longer.map(|(name, _)| name)) {
                let count = sure_count(&name);
                let Some(batch) = home.batches.get_mut(&name) else { continue };
                let doubtful = home.outcome_store.split_off(&mut batch.outcomes, count);
                for outcome in doubtful.into_iter().map(Arc::unwrap_or_clone) {
                    let report = match outcome.result {
                        Ok(json) => lost.clone().with_result(json),
                        Err(report) => lost.clone().with_state_of(*report),
                    };
                    let key = LaunchKey { batch: name.clone(), id: outcome.id.clone() };
                    let running = sure.and_then(|it| it.whole_launch(&key));
                    let output = running.map(|it| it.output_from(0)).unwrap_or_default();
                    let outcome = Outcome {
                        result: Err(report.into_unconfirmed().into()),
                        output,
                        after_gap_bytes: 0,
                        arrival: Vec::new(),
                        trace: None,
                        ..outcome
                    };
                    let (outcome, trust) = (Arc::new(outcome), Trust::Doubtful);
                    home.salvaged.insert(key, Found { outcome, trust });
                }
            }
            for (key, found) in sure.into_iter().flat_map(|it| it.salvaged.iter()) {
                if home.salvaged.read(&key).is_none_or(|it| it != found) {
                    home.salvaged.insert(key, found.into_owned());
                }
            }
        }
        state
    }

    /// All but the outcomes, the launches' records and the parked agents, which `salvage_rounds.rs` has added.
    pub(super) fn salvage_work_under_way(
        &self,
        parts: &mut Parts<'_>,
        is_lost: &impl Fn(PlaceId) -> bool,
    ) {
        // Launches that wait for room or for a witness have records or claims. A source keeps what it has half handed over.
        account_for_fields! {
            State: self;
            handles: id clock residents outbox homes handovers;
            ignores: version lifecycle capacity capacity_session wall_offset_micros anchor tables
                tally alarms appointments sweeps partial_handovers last_home_number storage queue
                witness cancellations loss_recovery is_halted forgotten closed_bytes launch_holds
                is_newcomer places_told sessions launchers document stamp swapped backup outside
                options
        }
        for (_, home) in self.homes_held() {
            account_for_fields! {
                Home: home;
                handles: claims copies batches records parts outcome_store left witnessed salvaged
                    era leftovers;
                ignores: number inbound senders held timeouts clock_lead_micros untold mailboxes
                    unshown uncopied loss promised remains newest_images forgotten bytes saved_bytes
                    owing asking
            }
        }
        for (home, launch, report) in self.last_states() {
            parts.add_last_state(home, launch, report);
        }
        for (launch, agent, saved) in
            self.states_in_letters().into_iter().filter(|_| is_lost(self.id))
        {
            parts.add_left(self.id, launch, agent, saved);
        }
        let is_left =
            |key: &LaunchKey, home| !is_lost(home) || self.mail_at_home(home, key).is_empty();
        let mut mail = BTreeMap::<_, Vec<Leftover>>::new();
        let of_residents = self.residents.whole().flat_map(|it| mail_at(&it));
        for (home, key, item) in of_residents.chain(self.mail_in_outbox()) {
            mail.entry((home, key)).or_default().push(item);
        }
        for ((home, key), items) in mail.into_iter().filter(|((home, key), _)| is_left(key, *home))
        {
            parts.add_leftovers(home, &key.batch, self.as_mail(&key, items));
        }
    }

    /// A report on each agent whose last state may be nowhere else, with its home and its launch: those that
    /// are active here, and those whose ends have yet to be delivered.
    pub(super) fn last_states(&self) -> Vec<(PlaceId, LaunchKey, Report)> {
        let mut all = Vec::new();
        for (_, resident) in self.residents.active() {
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
        for (home, _, item) in self.outbox.iter() {
            if let Item::Letter(letter) = item
                && let Letter::Stranded { launch, agent, report } = &**letter
            {
                all.push((home, launch.clone(), Report { agent: *agent, ..Report::clone(report) }));
            }
        }
        all
    }

    /// A report on each agent of a running launch whose end only its home, `at`, has.
    pub(super) fn ends_at_home(&self, at: PlaceId, key: &LaunchKey) -> Vec<Report> {
        let homes = self.homes_held().filter(|(id, _)| **id == at);
        let ends = |home: &Home| Some(self.ends_of(at, home.with_parts(&*home.read_launch(key)?)));
        homes.filter_map(|(_, home)| ends(home)).flatten().collect()
    }

    pub(super) fn ends_of(&self, at: PlaceId, launch: LaunchRef<'_>) -> Vec<Report> {
        let main = launch.end_of_main().and_then(|it| self.report_on_end(AgentId::FIRST, it));
        main.into_iter().chain(launch.failures()).chain(launch.returned_children(at)).collect()
    }

    /// All the messages and output that were waiting here for a launch, if some were at its lost home, `at`.
    pub(super) fn mail_with_home(&self, at: PlaceId, key: &LaunchKey) -> Option<SalvagedLeftovers> {
        let at_home = Some(self.mail_at_home(at, key)).filter(|it| !it.is_empty())?;
        let active = self.residents.active().filter(|(_, it)| it.terms.launch == *key);
        let of_residents = active.flat_map(|(_, it)| mail_at(it));
        let of_residents =
            of_residents.chain(self.residents.parked.whole_of(key).flat_map(|it| mail_at(&it)));
        let own = |(home, launch, item): (_, LaunchKey, _)| {
            (home == at && launch == *key).then_some(item)
        };
        let items = of_residents.filter_map(own).chain(at_home);
        Some(self.as_mail(key, items.chain(self.mail_in_outbox().filter_map(own))))
    }

    fn as_mail(
        &self,
        key: &LaunchKey,
        items: impl IntoIterator<Item = Leftover>,
    ) -> SalvagedLeftovers {
        salvaged(key.id.clone(), Origin::Mail(self.id), self.clock.0, items)
    }

    fn mail_at_home(&self, at: PlaceId, key: &LaunchKey) -> Vec<Leftover> {
        let mut all = Vec::new();
        for (_, home) in self.homes_held().filter(|(id, _)| **id == at) {
            let Some(record) = home.read_launch(key) else { continue };
            let launch = home.with_parts(&record);
            all.extend(launch.unreceived());
            launch.unread().for_each(|(machine, posts)| all.extend(mail_in(machine, &posts)));
        }
        all
    }

    /// Each with its home and its launch.
    fn mail_in_outbox(&self) -> impl Iterator<Item = (PlaceId, LaunchKey, Leftover)> {
        let all = self.outbox.iter().filter_map(|(to, _, it)| self.mail_of(to, it));
        all.flat_map(|(home, key, items)| items.into_iter().map(move |it| (home, key.clone(), it)))
    }

    /// The messages and the output in an item of the outbox, with their home and their launch.
    fn mail_of<'a>(
        &self,
        to: PlaceId,
        item: &'a Item,
    ) -> Option<(PlaceId, &'a LaunchKey, Vec<Leftover>)> {
        let letter = match item {
            Item::Letter(letter) => letter,
            // These are salvaged as a resident, a claim and outcomes.
            Item::Hop(_) | Item::Launch(_) | Item::Outcomes(_) => return None,
        };
        match &**letter {
            Letter::Posts(it) => Some((to, &it.launch, mail_in(it.machine, &it.posts).collect())),
            Letter::Delivery { resident: _, launch, agent, wakeup } => {
                let (home, _) = self.homes_held().find(|(_, it)| it.launch(launch).is_some())?;
                let items = wakeup.messages().iter().map(|it| message(*agent, it));
                Some((*home, launch, items.collect()))
            }
            // One of format 13 may have messages, but does not say whose they are.
            Letter::Wakeup { resident: _, owner: _, wakeup: _ }
            // Its report is among the last states.
            | Letter::Stranded { launch: _, agent: _, report: _ }
            | Letter::TableCall { reply_to: _, launch: _, table: _, operation: _ }
            | Letter::Cancellations { version: _, predecessors: _, cancellations: _ }
            | Letter::Share { launch: _, news: _ }
            | Letter::LiveAgents(_)
            | Letter::Claims(_)
            | Letter::LostRecords(_)
            | Letter::Copies(_)
            | Letter::ClosedBatches(_)
            | Letter::HandoverState(_)
            | Letter::HandoverPart(_)
            | Letter::Outcomes(_)
            | Letter::Launchers(_)
            | Letter::Schedules(_)
            | Letter::Outside(_) => None,
        }
    }

    /// Like an image, a value has no short form, so `results` shows the same whenever the replica comes.
    fn report_on_end(&self, agent: AgentId, end: End) -> Option<Report> {
        let has_failed = matches!(end, End::Failed(_));
        let mut report = end.into_report(Cancellation::PlaceLost, self.id)?;
        report.failure.frames.retain(|_| has_failed);
        Some(Report { agent, ..report })
    }

    /// The report on a machine's outermost agent. It has no short form, because no agent may run here.
    pub(super) fn report_as_lost(&self, resident: &Resident) -> Option<Report> {
        let (encoding, bytes) = match &resident.form {
            Form::Image(image) if !resident.is_hollow() => (Encoding::Machine, image.clone()),
            Form::Task(task) => (Encoding::Task, task.clone()),
            Form::Image(_) | Form::Arguments(_) => return None,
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
}

pub(super) fn salvaged(
    id: Name,
    origin: Origin,
    age: u64,
    items: impl IntoIterator<Item = Leftover>,
) -> SalvagedLeftovers {
    SalvagedLeftovers { id, origin, age, leftovers: Arc::new(items.into_iter().collect()) }
}

/// The messages that a machine has yet to receive, each with its home and its launch.
fn mail_at(resident: &Resident) -> Vec<(PlaceId, LaunchKey, Leftover)> {
    let Terms { launch, home, .. } = &*resident.terms;
    resident.unreceived().map(|(to, it)| (*home, launch.clone(), message(to, it))).collect()
}

fn message(to: AgentId, parcel: &Bytes) -> Leftover {
    Leftover::parcel(LeftoverKind::Message, to, parcel.clone())
}

/// The messages and the output in one of a machine's letters.
fn mail_in(machine: AgentId, posts: &[Post]) -> impl Iterator<Item = Leftover> {
    posts.iter().flat_map(move |post| match post {
        Post::Output(text) => vec![Leftover::output(machine, text)],
        Post::Send { to, message: parcel } => vec![message(*to, parcel)],
        Post::Ended { agent, inbox, answer, end: _, unreceived: _ } => {
            let value = answer.clone().filter(|it| !it.is_empty());
            let value = value.map(|it| Leftover::parcel(LeftoverKind::Result, *agent, it));
            inbox.iter().map(|it| message(*agent, it)).chain(value).collect()
        }
        Post::Born { agent: _, is_server: _ }
        | Post::Parted { agent: _ }
        | Post::Reply { server: _, reply: _ }
        | Post::Await { agent: _, awaited: _ }
        | Post::Cancelled { reason: _, unwinding: _ }
        | Post::OutOfRoom
        | Post::Note(_)
        | Post::Interrupted
        | Post::CannotUnwind
        | Post::Joined(_)
        | Post::WaitsOn
        | Post::Cancel(_)
        | Post::Spared(_)
        | Post::Visited(_)
        | Post::InCleanup(_) => Vec::new(),
    })
}
