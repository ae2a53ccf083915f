//! After a place is declared lost: finding out which agents were lost with it.
//!
//! Nobody knows where an agent is, and the others do not stand still to be counted. So every
//! surviving place is taken through the [`Phase`]s, each finished everywhere before the next begins.
//! An agent that is alive is seen somewhere between `Watch` and `Report`, because each place first
//! waits for the verdicts on all that it had in flight. A home then reports whomever nobody saw.
//!
//! Letters are lost with a place too, and a home must tell those from letters that are merely late.
//! So it is told only how many each machine had sent before `List`. By `Judge` all of those have
//! arrived, unless they never will, and so has the post that announces each of those machines.
//!
//! The place that answers for a lost one is its *stand-in*. Every survivor tells it which launches
//! had their records or their claims at the lost place, and it rebuilds those. A launch whose home and
//! registrar were both lost may have run and left no trace, so for the batches that existed then, the
//! stand-in refuses ids that it does not know. That is why each place keeps the name of every batch
//! that has taken a step there, until it is forgotten.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Event, Home, Item, KnownLaunch, State};
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Sequence};
use crate::letter::Letter;
use crate::resident::{Limits, Resident, Wait, Wakeup};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Wait until the place has fenced, and has written home about each agent that this stranded.
    #[default]
    Fence,
    /// Note every agent that is or comes here, and settle all that was in flight.
    Watch,
    /// Each home lists the agents that it believes to be alive.
    List,
    /// Wait until each caller whose agent has left has told its home so.
    Part,
    /// Tell each home whom this place has seen.
    Report,
    /// Each home fails those on its list whom nobody saw.
    Judge,
}

/// One phase of one loss recovery. Every place is given the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossRecoveryOrder {
    /// Higher for each new loss recovery. One that is interrupted by another loss is simply overtaken.
    pub era: Era,
    pub phase: Phase,
    /// The places that have been lost since the last loss recovery ended, and those that they answered for,
    /// each with the place that now takes its launches.
    pub lost: Vec<(PlaceId, PlaceId)>,
    /// How many places are registrars.
    pub registrars: u32,
    /// For `Judge`: the batches that any place named in its reply to `Report`.
    pub batches: Vec<Name>,
}

/// A machine that was seen alive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveAgent {
    pub agents: BTreeSet<AgentId>,
    /// `None` if it was first seen too late for its letters to be waited for.
    pub letters_sent: Option<u64>,
    /// For a stand-in, which has no other record of them. A letter does not show them.
    pub limits: Option<Limits>,
}

/// By the machine's outermost agent.
pub type LiveAgents = BTreeMap<AgentId, LiveAgent>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossRecovery {
    lost: BTreeMap<PlaceId, Era>,
    era: Era,
    reached: (Era, Phase),
    /// Where each channel stood when the phase began.
    marks: BTreeMap<PlaceId, Sequence>,
    /// By launch and its home.
    seen: Option<BTreeMap<(LaunchKey, PlaceId), LiveAgents>>,
    /// Those that were leaving their callers when `Part` began.
    parting: BTreeSet<(LaunchKey, AgentId)>,
    /// Those that have taken a step here, and those that had a record here at a `Report`.
    batches: BTreeSet<Name>,
}

impl LossRecovery {
    pub fn is_lost(&self, place: PlaceId) -> bool {
        self.lost.contains_key(&place)
    }

    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    /// That of the latest loss against which this place has fenced.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Says whether it is news.
    pub fn note_loss(&mut self, place: PlaceId, era: Era) -> bool {
        self.era = self.era.max(era);
        self.lost.insert(place, era) != Some(era)
    }

    pub fn has_begun(&self, order: &LossRecoveryOrder) -> bool {
        self.reached >= (order.era, order.phase)
    }

    pub fn batches(&self) -> Vec<Name> {
        self.batches.iter().cloned().collect()
    }

    pub fn note_batch(&mut self, batch: &Name) {
        // Every step comes this way, and nearly none brings a name that is worth a clone.
        if !self.batches.contains(batch) {
            self.batches.insert(batch.clone());
        }
    }

    pub fn forget(&mut self, batch: &Name) {
        self.batches.remove(batch);
    }

    /// A copy in doubt proves nothing, but a step that ends in doubt does.
    pub fn notice(&mut self, resident: &Resident) {
        self.note_batch(&resident.terms.launch.batch);
        self.list_live_agents(resident, resident.boundaries.len());
    }

    /// A machine that ends as it arrives is seen in no other way.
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
    /// Whether this place has nothing left to do for a phase that it has begun.
    pub(crate) fn is_loss_recovery_phase_over(&self, phase: Phase) -> bool {
        // A new coordinator begins again. The later phase may be waiting for places that it has yet to tell.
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
        let is_flushed =
            self.loss_recovery.marks.iter().all(|(to, mark)| self.outbox.floor(*to) >= *mark);
        is_flushed && !self.residents.iter().any(owes_a_step)
    }

    pub(super) fn take_loss_recovery(&mut self, order: LossRecoveryOrder, events: &mut Vec<Event>) {
        self.loss_recovery.reached = (order.era, order.phase);
        match order.phase {
            Phase::Fence => {}
            Phase::Watch => self.watch(&order),
            Phase::List => self.list_the_living(),
            Phase::Part => self.note_partings(),
            Phase::Report => self.report_live_agents(&order, events),
            Phase::Judge => self.judge(&order, events),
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

    fn list_the_living(&mut self) {
        let unstarted: BTreeSet<&LaunchKey> = self.queue.launches().collect();
        for home in self.homes.values_mut() {
            home.for_each_running(|key, launch| launch.list_the_living(unstarted.contains(key)));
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

    fn report_live_agents(&mut self, order: &LossRecoveryOrder, events: &mut Vec<Event>) {
        self.loss_recovery.parting.clear();
        let seen = self.loss_recovery.seen.take().unwrap_or_default();
        self.loss_recovery.batches.extend(seen.keys().map(|(launch, _)| launch.batch.clone()));
        self.loss_recovery.batches.extend(self.homes.values().flat_map(Home::batch_names));
        let seen_launches =
            seen.keys().map(|(key, home)| KnownLaunch::new(key.clone(), *home, &[]));
        let mut letters = self.letters_to_stand_ins(order, seen_launches);
        let mut by_home: BTreeMap<PlaceId, Vec<(LaunchKey, LiveAgents)>> = BTreeMap::new();
        for ((launch, home), live_agents) in seen {
            by_home.entry(home).or_default().push((launch, live_agents));
        }
        letters.extend(by_home.into_iter().map(|(to, seen)| (to, Letter::LiveAgents(seen))));
        for (to, letter) in letters {
            self.outbox.push(to, Item::letter(letter), events);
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
            letters.extend(in_parts(claims).map(|part| (lost, Letter::Claims(part))));
            let records = known.iter().filter(|it| it.home == lost);
            letters.extend(in_parts(records).map(|part| (lost, Letter::LostRecords(part))));
        }
        letters
    }

    fn judge(&mut self, order: &LossRecoveryOrder, events: &mut Vec<Event>) {
        let mut running = Vec::new();
        for (id, home) in &mut self.homes {
            home.learn_of_lost_batches(&order.batches);
            home.for_each_running(|key, _| running.push((*id, key.clone())));
        }
        let latest = order.lost.last().map_or(self.id, |(lost, _)| *lost);
        for (home, key) in running {
            let place = if self.loss_recovery.is_lost(home) { home } else { latest };
            self.with_launch(home, &key, events, |launch, effects| launch.judge(place, effects));
        }
    }
}

fn in_parts<'a>(
    mut launches: impl Iterator<Item = &'a KnownLaunch>,
) -> impl Iterator<Item = Vec<KnownLaunch>> {
    let next = move || launches.by_ref().take(KnownLaunch::PER_MESSAGE_MAX).cloned().collect();
    std::iter::repeat_with(next).take_while(|part: &Vec<_>| !part.is_empty())
}
