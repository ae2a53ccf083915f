//! Loss recovery: finding out which agents were lost with a place that has been declared lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Item, State};
use crate::agent::launch::KnownLaunch;
use crate::agent::post::{LiveAgent, LiveAgents};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::command::{LossRecoveryOrder, Phase};
use crate::home::Home;
use crate::letter::Letter;
use waypoint_primitives::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Sequence};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossRecovery {
    pub lost: BTreeMap<PlaceId, Era>,
    pub era: Era,
    pub reached: (Era, Phase),
    /// For each channel, the floor that it must reach before the current phase is over.
    pub marks: BTreeMap<PlaceId, Sequence>,
    /// The machines that have been seen alive, by launch and home. `None` outside `Watch` to `Report`.
    pub seen: Option<BTreeMap<(LaunchKey, PlaceId), LiveAgents>>,
    /// The agents that were leaving their callers when `Part` began.
    pub parting: BTreeSet<(LaunchKey, AgentId)>,
    /// The batches that have taken a step here, or that had a launch record here during a `Report`.
    pub batches: BTreeSet<Name>,
    /// The batches in which a loss may have hidden launches.
    pub doubtful: BTreeSet<Name>,
    /// Whether `doubtful` includes the list that a loss recovery made.
    pub has_list_of_doubts: bool,
}

impl LossRecovery {
    pub fn is_lost(&self, place: PlaceId) -> bool {
        self.lost.contains_key(&place)
    }

    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Records a loss, and returns whether it was new.
    pub fn note_loss(&mut self, place: PlaceId, era: Era) -> bool {
        self.era = self.era.max(era);
        self.lost.insert(place, era) != Some(era)
    }

    /// Whether the launches have yet to be judged for the latest loss.
    pub(super) fn is_judgement_due(&self) -> bool {
        self.reached < (self.era, Phase::Judge)
    }

    pub fn batches(&self) -> Vec<Name> {
        self.batches.iter().cloned().collect()
    }

    pub fn doubtful_batches(&self) -> Option<Vec<Name>> {
        self.has_list_of_doubts.then(|| self.doubtful.iter().cloned().collect())
    }

    pub fn with_doubt(&self, launch: KnownLaunch) -> KnownLaunch {
        KnownLaunch { is_batch_in_doubt: self.doubtful.contains(&launch.key.batch), ..launch }
    }

    pub fn note_batch(&mut self, batch: &Name) {
        // This runs for every step, and the name is nearly always known already, so avoid the clone.
        if !self.batches.contains(batch) {
            self.batches.insert(batch.clone());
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
    pub(super) fn keep_list_of_doubts(&mut self, batches: &[Name]) {
        let kept = batches.iter().filter(|batch| !self.forgotten.contains(*batch));
        self.loss_recovery.doubtful.extend(kept.cloned());
        self.loss_recovery.has_list_of_doubts = true;
    }

    /// Puts the launch's batch in doubt, if the launch says so and the loss recovery did not find the batch.
    pub(super) fn hear_of_doubt(&mut self, launch: &KnownLaunch) {
        let batch = &launch.key.batch;
        if launch.is_batch_in_doubt
            && !self.forgotten.contains(batch)
            && self.loss_recovery.doubtful.insert(batch.clone())
        {
            self.homes.values_mut().for_each(|home| home.learn_late_of_lost_batch(batch));
        }
    }

    pub(super) fn take_loss_recovery(&mut self, order: LossRecoveryOrder) {
        self.loss_recovery.reached = (order.era, order.phase);
        match order.phase {
            Phase::Fence => {}
            Phase::Watch => self.watch(&order),
            Phase::List => self.list_living_agents(),
            Phase::Part => self.note_partings(),
            Phase::Report => self.report_live_agents(&order),
            Phase::Judge => self.judge(&order),
        }
        self.loss_recovery.marks = match order.phase {
            Phase::Watch | Phase::Part | Phase::Report => self.outbox.marks(),
            Phase::Fence | Phase::List | Phase::Judge => BTreeMap::new(),
        };
    }

    fn watch(&mut self, order: &LossRecoveryOrder) {
        // Only now that every place has fenced is it safe for anyone to answer in a lost one's name.
        for (lost, _) in order.lost.iter().filter(|(_, successor)| *successor == self.id) {
            let era = self.loss_recovery.lost.get(lost).copied().unwrap_or(order.era);
            self.homes.entry(*lost).or_insert_with(|| Home::in_place_of_a_lost_one(era));
        }
        self.loss_recovery.seen = Some(BTreeMap::new());
        for (_, resident) in self.residents.iter() {
            // The callers of an agent in doubt are here whatever its verdict.
            let is_in_doubt = matches!(resident.wait, Wait::Hop { .. });
            let certain = resident.boundaries.len() - usize::from(is_in_doubt);
            if certain > 0 {
                self.loss_recovery.list_live_agents(resident, certain);
            }
        }
    }

    fn list_living_agents(&mut self) {
        let unstarted: BTreeSet<&LaunchKey> = self.queue.launches().collect();
        for home in self.homes.values_mut() {
            home.for_each_running(|key, launch| launch.list_living_agents(unstarted.contains(key)));
        }
    }

    fn note_partings(&mut self) {
        let parting = self.residents.iter().filter_map(|(_, resident)| {
            let agent = match resident.wait {
                Wait::Hop { traveller: Some(_), .. } => resident.boundaries.last()?.agent,
                Wait::Over(Wakeup::Parted(agent)) => agent,
                _ => return None,
            };
            Some((resident.terms.launch.clone(), agent))
        });
        self.loss_recovery.parting = parting.collect();
    }

    fn report_live_agents(&mut self, order: &LossRecoveryOrder) {
        self.loss_recovery.parting.clear();
        let seen = self.loss_recovery.seen.take().unwrap_or_default();
        self.loss_recovery.batches.extend(seen.keys().map(|(launch, _)| launch.batch.clone()));
        self.loss_recovery.batches.extend(self.homes.values().flat_map(Home::batch_names));
        let seen_launches = seen.keys().map(|(key, home)| KnownLaunch::new(key.clone(), *home));
        let mut letters = self.letters_to_stand_ins(order, seen_launches);
        let mut by_home: BTreeMap<PlaceId, Vec<(LaunchKey, LiveAgents)>> = BTreeMap::new();
        for ((launch, home), live_agents) in seen {
            by_home.entry(home).or_default().push((launch, live_agents));
        }
        letters.extend(by_home.into_iter().map(|(to, seen)| (to, Letter::LiveAgents(seen))));
        for (to, letter) in letters {
            self.outbox.push(to, Item::letter(letter));
        }
    }

    /// What the stand-ins need from this place to rebuild the lost records and claims.
    fn letters_to_stand_ins(
        &self,
        order: &LossRecoveryOrder,
        seen: impl Iterator<Item = KnownLaunch>,
    ) -> Vec<(PlaceId, Letter)> {
        // An unconfirmed claim is left out. Its home may yet refuse it, and the id is then free again.
        let known: Vec<KnownLaunch> = self.accepted_launches().chain(seen).collect();
        let is_added = |place: PlaceId| place.0 >= order.registrars;
        let mut letters = Vec::new();
        for &(lost, stand_in) in &order.lost {
            if !is_added(lost) && is_added(stand_in) {
                letters.push((stand_in, Letter::ClosedBatches(self.closed_batches())));
            }
            let claims = known.iter().filter(|it| it.key.registrar(order.registrars) == lost);
            letters.extend(parts(claims).map(|part| (lost, Letter::Claims(part))));
            let records = known.iter().filter(|it| it.home == lost);
            letters.extend(parts(records).map(|part| (lost, Letter::LostRecords(part))));
        }
        letters
    }

    fn judge(&mut self, order: &LossRecoveryOrder) {
        // The lost place may have been the witness, or this place may now answer for it.
        self.witness.owe_copies();
        let mut doubtful = Vec::new();
        if let Some(batches) = &order.batches {
            self.keep_list_of_doubts(batches);
            doubtful.extend(self.loss_recovery.doubtful.iter().cloned());
        }
        let mut running = Vec::new();
        for (id, home) in &mut self.homes {
            home.learn_of_lost_batches(&doubtful);
            home.for_each_running(|key, _| running.push((*id, key.clone())));
        }
        let latest = order.lost.last().map_or(self.id, |(lost, _)| *lost);
        for (home, key) in running {
            let place = if self.loss_recovery.is_lost(home) { home } else { latest };
            self.judge_launch(home, &key, place);
        }
        for home in self.homes.values_mut() {
            let mut remains = std::mem::take(&mut home.remains);
            remains.retain(|key, _| home.may_yet_learn_of(key));
            home.remains = remains;
        }
    }
}

fn parts<'a>(all: impl Iterator<Item = &'a KnownLaunch>) -> impl Iterator<Item = Vec<KnownLaunch>> {
    KnownLaunch::in_parts(all.cloned()).into_iter()
}
