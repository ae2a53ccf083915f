//! Loss recovery: finding out which agents were lost with a place that has been declared lost.
//!
//! Nothing tracks where agents are, and the surviving agents keep moving while they are counted. So the
//! coordinator takes every surviving place through the [`Phase`]s, and each phase finishes everywhere
//! before the next begins. Every living agent is seen at some place between `Watch` and `Report`,
//! because each place first waits for the verdicts on everything that it had in flight. Each home then
//! reports as lost those of its agents that no place saw.
//!
//! Letters are lost with a place too, and a home must distinguish lost letters from late ones. So the
//! home is told only how many letters each machine had sent before `List`. By `Judge`, each of those
//! letters has arrived or never will, and the same holds for the post that announces each machine.
//!
//! The place that answers for a lost one is its *stand-in*. Every surviving place tells the stand-in
//! which launches had their launch records or claims at the lost place, and the stand-in rebuilds them.
//! Every launch is known at two places (`witness.rs`), so one loss hides none. If two places are lost
//! together, a launch may have run without leaving any trace. In the batches that existed then, the
//! stand-in therefore refuses ids that it does not know. To find those batches, each place keeps the
//! name of every batch that has taken a step there, until the batch is forgotten, and reports those with
//! every other batch of which it has a trace. Every place also keeps the list that results, and a place
//! that is added is sent it, so that a later loss of that stand-in alone puts no newer batch in doubt.
//!
//! A batch may have no trace but on a replica of a lost place, which can return at any time. The launches
//! that such a replica names therefore bring the doubt with them, to every place that comes to know of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::loss_walk::Task;
use super::{Event, Item, State};
use crate::agent::launch::KnownLaunch;
use crate::agent::post::{LiveAgent, LiveAgents};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::command::{LossRecoveryOrder, Phase};
use crate::common::version::{VERSION_15, VERSION_16};
use crate::handoff::letter::Letter;
use crate::home::{Batch, Home, Loss};
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Sequence};
use crate::store::shelf::{Names, as_set};

const SEEN_ENTRIES: usize = 8;

/// By launch and home.
type Seen = BTreeMap<(LaunchKey, PlaceId), LiveAgents>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossRecovery {
    pub(crate) lost: BTreeMap<PlaceId, Era>,
    pub(crate) era: Era,
    pub(crate) reached: (Era, Phase),
    /// For each channel, the floor that it must reach before the current phase is over.
    pub(crate) marks: BTreeMap<PlaceId, Sequence>,
    /// The machines that have been seen alive. `None` outside `Watch` to `Report`.
    pub(crate) seen: Option<Seen>,
    /// From format 16 on, each change ends by moving those here. No earlier format has the field, so only its keys store it.
    #[serde(skip)]
    pub(crate) sightings: super::sightings::Sightings,
    /// The agents that were leaving their callers when `Part` began.
    pub(crate) parting: BTreeSet<(LaunchKey, AgentId)>,
    /// The batches that have taken a step here, or that had a launch record here during a `Report`.
    #[serde(with = "as_set")]
    pub(crate) batches: Names,
    /// The batches in which a loss may have hidden launches.
    #[serde(with = "as_set")]
    pub(crate) doubtful: Names,
    /// Whether `doubtful` includes the list that a loss recovery made.
    pub(crate) has_list_of_doubts: bool,
}

impl LossRecovery {
    pub fn is_lost(&self, place: PlaceId) -> bool {
        self.lost.contains_key(&place)
    }

    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    /// The places that have been fenced, each with the era of its stand-in.
    pub fn losses(&self) -> impl Iterator<Item = (PlaceId, Era)> {
        self.lost.iter().map(|(place, era)| (*place, *era))
    }

    pub fn era_of(&self, place: PlaceId) -> Era {
        self.lost.get(&place).copied().unwrap_or_default()
    }

    /// That of the latest loss against which this place has fenced.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Records a loss, and returns whether it was new.
    pub fn note_loss(&mut self, place: PlaceId, era: Era) -> bool {
        self.era = self.era.max(era);
        self.lost.insert(place, era) != Some(era)
    }

    pub fn has_begun(&self, order: &LossRecoveryOrder) -> bool {
        self.reached >= (order.era, order.phase)
    }

    /// For the latest loss.
    pub(super) fn has_begun_judging(&self) -> bool {
        self.reached >= (self.era, Phase::Judge)
    }

    /// See [`State::header_bytes`]. A launch that has been seen has a tree of its own.
    pub(super) fn entries(&self) -> usize {
        let seen = self.seen.as_ref().map_or(0, BTreeMap::len);
        SEEN_ENTRIES * seen + self.marks.len() + self.parting.len()
    }

    pub fn batches(&self) -> Vec<Name> {
        self.batches.keys().collect()
    }

    pub fn doubtful_batches(&self) -> Option<Vec<Name>> {
        self.has_list_of_doubts.then(|| self.doubtful.keys().collect())
    }

    pub fn with_doubt(&self, launch: KnownLaunch) -> KnownLaunch {
        KnownLaunch { is_batch_in_doubt: self.doubtful.contains(&launch.key.batch), ..launch }
    }

    pub fn note_batch(&mut self, batch: &str) {
        // This runs for every step, so a name that has been shelved is read only once.
        if !self.batches.active().contains_key(batch) {
            self.batches.insert(batch.into(), ());
        }
    }

    pub fn forget(&mut self, batch: &Name) {
        self.batches.remove(batch);
        self.doubtful.remove(batch);
    }

    /// Notes a resident that is being stored. An old copy in doubt does not prove that its agent is
    /// alive, but a step that has just ended in a hop does.
    pub fn notice(&mut self, resident: &Resident) {
        self.note_batch(&resident.terms.launch.batch);
        self.list_live_agents(resident, resident.boundaries.len());
    }

    pub(super) fn notice_parked(&mut self, resident: &Resident) {
        self.list_live_agents(resident, resident.boundaries.len());
    }

    /// Notes the sender of a letter. A machine that ends in its first step after arriving is never
    /// stored, so its letter is the only sign of it.
    pub fn notice_letter(&mut self, to: PlaceId, letter: &Letter) {
        if let Letter::Posts(posts) = letter {
            self.note_batch(&posts.launch.batch);
            self.note_alive(&posts.launch, to, posts.machine, posts.number + 1);
        }
    }

    /// Notes the machine, and so many of its agents from the outermost on.
    fn list_live_agents(&mut self, resident: &Resident, count: usize) {
        let (terms, machine) = (&resident.terms, resident.outermost());
        if let Some(seen) =
            self.note_alive(&terms.launch, terms.home, machine, resident.letters_sent)
        {
            seen.agents.extend(resident.boundaries[..count].iter().map(|boundary| boundary.agent));
            seen.limits = Some(terms.limits);
        }
    }

    fn note_alive(
        &mut self,
        launch: &LaunchKey,
        home: PlaceId,
        machine: AgentId,
        letters_sent: u64,
    ) -> Option<&mut LiveAgent> {
        let live_agents = self.seen.as_mut()?.entry((launch.clone(), home)).or_default();
        let live_agent = live_agents.entry(machine).or_default();
        if self.reached.1 == Phase::Watch {
            live_agent.letters_sent = Some(letters_sent);
        }
        Some(live_agent)
    }
}

impl State {
    /// Every batch of which anything is known here.
    pub(crate) fn batches_with_traces(&self) -> Vec<Name> {
        let LossRecovery { batches, doubtful, .. } = &self.loss_recovery;
        let cancelled = &self.cancellations.cancelled_batches;
        let mut all: BTreeSet<Name> =
            batches.keys().chain(doubtful.keys()).chain(cancelled.keys()).collect();
        all.extend(self.launchers.iter().map(|(batch, _)| batch.clone()));
        all.into_iter().collect()
    }

    pub(super) fn keep_list_of_doubts(&mut self, batches: &[Name]) {
        let kept = batches.iter().filter(|batch| !self.forgotten.contains(batch));
        self.loss_recovery.doubtful.extend(kept.cloned());
        self.loss_recovery.has_list_of_doubts = true;
    }

    /// Puts the launch's batch in doubt, if the launch says so and the loss recovery did not find the batch.
    pub(super) fn hear_of_doubt(&mut self, launch: &KnownLaunch) {
        let batch = &launch.key.batch;
        if launch.is_batch_in_doubt
            && !self.forgotten.contains(batch)
            && self.loss_recovery.doubtful.add(batch)
        {
            self.homes.values_mut().for_each(|home| home.learn_late_of_lost_batch(batch));
        }
    }

    /// Whether this place has nothing left to do for a phase that it has begun.
    pub(crate) fn is_loss_recovery_phase_over(&self, phase: Phase) -> bool {
        // A new coordinator starts again from the first phase. An earlier phase must count as over,
        // because the later phase may be waiting for places that the coordinator has not told yet.
        if phase < self.loss_recovery.reached.1 {
            return true;
        }
        let owes_a_step = |(_, resident): (_, &Resident)| match resident.wait {
            Wait::Over(Wakeup::Stranded) => true,
            Wait::Over(Wakeup::Parted(agent)) => {
                self.loss_recovery.parting.contains(&(resident.terms.launch.clone(), agent))
            }
            _ => false,
        };
        self.has_reached_marks() && !self.is_walking() && !self.residents.active().any(owes_a_step)
    }

    pub(super) fn has_reached_marks(&self) -> bool {
        self.loss_recovery.marks.iter().all(|(to, mark)| self.outbox.floor(*to) >= *mark)
    }

    pub(super) fn take_loss_recovery(&mut self, order: LossRecoveryOrder, events: &mut Vec<Event>) {
        self.loss_recovery.reached = (order.era, order.phase);
        match order.phase {
            Phase::Fence => {}
            Phase::Watch => self.watch(&order, events),
            Phase::List => self.list_all_living_agents(),
            Phase::Part => self.note_partings(),
            Phase::Report => self.report_live_agents(&order, events),
            Phase::Judge => self.judge(&order, events),
        }
        self.loss_recovery.marks = match order.phase {
            Phase::Watch | Phase::Part | Phase::Report => self.outbox.marks(),
            Phase::Fence | Phase::List | Phase::Judge => BTreeMap::new(),
        };
    }

    fn watch(&mut self, order: &LossRecoveryOrder, events: &mut Vec<Event>) {
        // Only now that every place has fenced is it safe for anyone to answer in a lost one's name.
        let here = self.id;
        for (lost, _) in order.lost.iter().filter(|(_, successor)| *successor == here) {
            let era = self.loss_recovery.lost.get(lost).copied().unwrap_or(order.era);
            if !self.homes.contains_key(lost) {
                let home = self.home_mut(*lost);
                (home.era, home.loss) = (era, Loss::Uncounted);
            }
        }
        match self.version >= VERSION_16 {
            true => self.begin_walk(Task::TakeOwnCopies),
            false => self.drop_own_copies(events),
        }
        self.loss_recovery.seen = Some(BTreeMap::new());
        if self.version < VERSION_16 {
            self.residents
                .parked
                .starting_at(None)
                .for_each(|(_, it)| self.loss_recovery.notice_parked(&it.resident));
        }
        for (_, resident) in self.residents.active() {
            // The callers of an agent in doubt are here whatever its verdict.
            let is_in_doubt = matches!(resident.wait, Wait::Hop { .. });
            let certain = resident.boundaries.len() - usize::from(is_in_doubt);
            if certain > 0 {
                self.loss_recovery.list_live_agents(resident, certain);
            }
        }
    }

    fn list_all_living_agents(&mut self) {
        self.stop_awaiting_outcomes();
        if self.version >= VERSION_16 {
            return self.begin_walk(Task::List);
        }
        let unstarted: BTreeSet<LaunchKey> = self.queue.launches().cloned().collect();
        for (at, key) in self.running_launches() {
            self.list_living_agents(at, &key, unstarted.contains(&key));
        }
    }

    pub(super) fn list_living_agents(&mut self, at: PlaceId, key: &LaunchKey, is_unstarted: bool) {
        self.home_mut(at).update_record(key, |it| it.list_living_agents(is_unstarted));
    }

    /// Each with its home.
    fn running_launches(&self) -> Vec<(PlaceId, LaunchKey)> {
        let homes = self.homes.iter();
        homes.flat_map(|(at, home)| home.running_from(None).map(|(key, _)| (*at, key))).collect()
    }

    fn note_partings(&mut self) {
        let parting = self.residents.active().filter_map(|(_, resident)| {
            let agent = match resident.wait {
                Wait::Hop { traveller: Some(_), .. } => resident.boundaries.last()?.agent,
                Wait::Over(Wakeup::Parted(agent)) => agent,
                _ => return None,
            };
            Some((resident.terms.launch.clone(), agent))
        });
        self.loss_recovery.parting = parting.collect();
    }

    fn report_live_agents(&mut self, order: &LossRecoveryOrder, events: &mut Vec<Event>) {
        self.loss_recovery.parting.clear();
        let seen = self.loss_recovery.seen.take().unwrap_or_default();
        self.loss_recovery.batches.extend(self.homes.values().flat_map(Home::batch_names));
        let is_paged = self.version >= VERSION_16;
        // An unconfirmed claim is left out. Its home may yet refuse it, and the id is then free again.
        // The parked agents have all been seen.
        let parked = self.launches_of_parked().take_while(|_| !is_paged);
        let known = self.launches_of_homes().chain(self.launches_of_active()).chain(parked);
        let known = Vec::from_iter(known.filter(|it| order.concerns(it)));
        let letters = self.letters_to_stand_ins(order, known, &seen, true);
        self.send_report(letters, seen, events);
        match is_paged {
            true => self.begin_walk(Task::Report(Arc::new(order.clone()))),
            false => self.name_unreturned_outcomes(events),
        }
    }

    /// One page of a walk.
    pub(super) fn report(
        &mut self,
        order: &LossRecoveryOrder,
        seen: Seen,
        events: &mut Vec<Event>,
    ) {
        let letters = self.letters_to_stand_ins(order, Vec::new(), &seen, false);
        self.send_report(letters, seen, events);
    }

    fn send_report(
        &mut self,
        mut letters: Vec<(PlaceId, Letter)>,
        seen: Seen,
        events: &mut Vec<Event>,
    ) {
        self.loss_recovery.batches.extend(seen.keys().map(|(launch, _)| launch.batch.clone()));
        let mut by_home: BTreeMap<PlaceId, Vec<(LaunchKey, LiveAgents)>> = BTreeMap::new();
        for ((launch, home), live_agents) in seen {
            by_home.entry(home).or_default().push((launch, live_agents));
        }
        letters.extend(by_home.into_iter().map(|(to, seen)| (to, Letter::LiveAgents(seen))));
        for (to, letter) in letters {
            self.outbox.push(to, Item::letter(letter), events);
            self.loss_recovery.marks.insert(to, self.outbox.next.get(to));
        }
    }

    /// What the stand-ins need from this place to rebuild the lost records and claims.
    fn letters_to_stand_ins(
        &self,
        order: &LossRecoveryOrder,
        mut known: Vec<KnownLaunch>,
        seen: &Seen,
        is_first: bool,
    ) -> Vec<(PlaceId, Letter)> {
        let seen = seen.keys().map(|(key, home)| KnownLaunch::new(key.clone(), *home));
        known.extend(seen.filter(|it| order.concerns(it)));
        let is_added = |place: PlaceId| place.0 >= order.registrars.end;
        let mut letters = Vec::new();
        for &(lost, stand_in) in &order.lost {
            // From format 15 on, a place that was down may have heard of a name only from a registry.
            let is_registry = order.registrars.start > 0 && order.registrars.contains(&lost.0);
            let lacks_names = (!is_added(lost) && is_added(stand_in))
                || (is_registry && self.version >= VERSION_15);
            if is_first && lacks_names {
                letters.push((stand_in, Letter::ClosedBatches(self.closed_batches())));
            }
            let claims =
                known.iter().filter(|it| it.key.registrar_among(&order.registrars) == lost);
            letters.extend(parts(claims).map(|part| (lost, Letter::Claims(part))));
            let records = known.iter().filter(|it| it.home == lost);
            letters.extend(parts(records).map(|part| (lost, Letter::LostRecords(part))));
        }
        letters
    }

    fn judge(&mut self, order: &LossRecoveryOrder, events: &mut Vec<Event>) {
        let mut doubtful = Vec::new();
        if let Some(batches) = &order.batches {
            self.keep_list_of_doubts(batches);
            doubtful.extend(self.loss_recovery.doubtful.keys());
        }
        self.homes.values_mut().for_each(|home| home.learn_of_lost_batches(&doubtful));
        let latest_loss = order.lost.last().map_or(self.id, |(lost, _)| *lost);
        if self.version >= VERSION_16 {
            return self.begin_walk(Task::JudgeShown { latest_loss });
        }
        // The outcomes that have witnesses come first, so that they are shown at once.
        let mut running = self.running_launches();
        running.sort_by_cached_key(|(home, key)| {
            Reverse(self.homes[home].salvaged.read(key).map(|found| found.trust))
        });
        running.iter().for_each(|(at, key)| self.judge_for_loss(*at, key, latest_loss, events));
        self.end_judging();
    }

    pub(super) fn judge_for_loss(
        &mut self,
        at: PlaceId,
        key: &LaunchKey,
        latest_loss: PlaceId,
        events: &mut Vec<Event>,
    ) {
        let place = if self.loss_recovery.is_lost(at) { at } else { latest_loss };
        self.judge_launch(at, key, place, events);
    }

    pub(super) fn end_judging(&mut self) {
        // The lost place may have been the witness, or this place may now answer for it.
        self.witness.owe_copies();
        for home in self.homes.values_mut() {
            home.end_judging();
            for key in Vec::from_iter(home.remains.keys().filter(|it| !home.may_yet_learn_of(it))) {
                home.remains.remove(&key);
            }
            // It matters only for outcomes that have yet to be shown.
            let matters = |batch: &Batch| self.version < VERSION_16 || !batch.unshown().is_empty();
            let judged = home.batches.active_mut().filter(|(_, batch)| matters(batch));
            judged.for_each(|(_, batch)| batch.judged = batch.outcomes.len());
        }
    }
}

fn parts<'a>(all: impl Iterator<Item = &'a KnownLaunch>) -> impl Iterator<Item = Vec<KnownLaunch>> {
    KnownLaunch::in_parts(all.cloned()).into_iter()
}
