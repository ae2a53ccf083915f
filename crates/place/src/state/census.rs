//! After a place is declared lost: finding out which agents were lost with it.
//!
//! Nobody knows where an agent is, and the others do not stand still to be counted. So every
//! surviving place is taken through the [`Phase`]s, each finished everywhere before the next begins.
//! An agent that is alive is seen somewhere between `Watch` and `Report`, because each place first
//! waits for the verdicts on all that it had in flight. A home then reports whomever nobody saw.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, Problem};

use super::{Event, Home, Item, State};
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, Sequence};
use crate::letter::{Doom, Letter};
use crate::resident::{Resident, Wait, Wakeup};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Nothing more is taken from the lost, or sent there. A hop in doubt is never resumed, for the
    /// agent may have been accepted and gone on: its copy here serves only for the report.
    #[default]
    Fence,
    /// Note every agent that is or comes here, and settle all that was in flight.
    Watch,
    /// Each home lists the agents that it believes to be alive.
    List,
    /// Tell each home whom this place has seen.
    Report,
    /// Each home fails those on its list whom nobody saw.
    Judge,
}

/// One phase of one census. Every place is given the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CensusOrder {
    /// Higher for each new census. One that is interrupted by another loss is simply overtaken.
    pub round: u64,
    pub phase: Phase,
    /// The places that have been lost since the last census ended, with those that it answered for, each with the place
    /// that now takes its launches.
    pub lost: Vec<(PlaceId, PlaceId)>,
    /// How many places can be homes.
    pub homes: u32,
    /// For `Judge`: the batches that any place named in its reply to `Report`.
    pub batches: Vec<Name>,
}

/// A machine that was seen alive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub agents: BTreeSet<AgentId>,
    pub letters_sent: u64,
}

/// By the machine's outermost agent.
pub type Sightings = BTreeMap<AgentId, Sighting>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    lost: BTreeSet<PlaceId>,
    reached: (u64, Phase),
    /// Where each channel stood when the phase began.
    marks: BTreeMap<PlaceId, Sequence>,
    seen: Option<BTreeMap<LaunchKey, Sightings>>,
    batches: BTreeSet<Name>,
}

impl Census {
    pub fn is_lost(&self, place: PlaceId) -> bool {
        self.lost.contains(&place)
    }

    pub fn has_begun(&self, order: &CensusOrder) -> bool {
        self.reached >= (order.round, order.phase)
    }

    pub fn batches(&self) -> Vec<Name> {
        self.batches.iter().cloned().collect()
    }

    /// A copy in doubt proves nothing, but a step that ends in doubt does.
    pub fn notice(&mut self, resident: &Resident) {
        if self.seen.is_some() {
            let agents = resident.boundaries.iter().map(|boundary| boundary.agent);
            self.sight(&resident.terms.launch, resident.outermost(), agents, resident.letters_sent);
        }
    }

    pub fn sight(
        &mut self,
        launch: &LaunchKey,
        machine: AgentId,
        agents: impl Iterator<Item = AgentId>,
        letters_sent: u64,
    ) {
        let Some(seen) = &mut self.seen else { return };
        let sighting = seen.entry(launch.clone()).or_default().entry(machine).or_default();
        sighting.agents.extend(agents);
        sighting.letters_sent = sighting.letters_sent.max(letters_sent);
    }
}

impl State {
    /// Whether this place has nothing left to do for the phase that it has reached.
    pub(crate) fn is_census_phase_over(&self) -> bool {
        let is_stranded =
            |(_, resident): (_, &Resident)| resident.wait == Wait::Over(Wakeup::Stranded);
        let is_flushed = self.census.marks.iter().all(|(to, mark)| self.outbox.floor(*to) >= *mark);
        is_flushed && !self.residents.iter().any(is_stranded)
    }

    pub(super) fn take_census(&mut self, order: CensusOrder, events: &mut Vec<Event>) {
        self.census.reached = (order.round, order.phase);
        match order.phase {
            Phase::Fence => order.lost.iter().for_each(|(place, _)| self.fence(*place, events)),
            Phase::Watch => self.watch(&order),
            Phase::List => self.list_the_living(),
            Phase::Report => self.report_sightings(&order, events),
            Phase::Judge => self.judge(&order, events),
        }
        self.census.marks = match order.phase {
            Phase::Watch | Phase::Report => self.outbox.marks(),
            Phase::Fence | Phase::List | Phase::Judge => BTreeMap::new(),
        };
    }

    fn fence(&mut self, lost: PlaceId, events: &mut Vec<Event>) {
        self.census.lost.insert(lost);
        self.dooms.hear(lost, u64::MAX, &[], Vec::new());
        for item in self.outbox.remove_towards(lost) {
            if let Item::Hop(id) = item {
                self.wake(id, Wakeup::Stranded, events);
            }
        }
        let orphaned = self.residents.iter().filter_map(|(id, resident)| match resident.wait {
            Wait::Home { home } if home == lost => Some((id, Wakeup::Doomed(Doom::PlaceLost))),
            Wait::Table { place } if place == lost => {
                let message = "the table's place has been lost".to_owned();
                Some((id, Wakeup::Answer(Answer::Error(Problem::Gone, message))))
            }
            _ => None,
        });
        for (id, wakeup) in orphaned.collect::<Vec<_>>() {
            self.wake(id, wakeup, events);
        }
    }

    fn watch(&mut self, order: &CensusOrder) {
        // Only now that every place has fenced is it safe for anyone to answer in a lost one's name.
        for (lost, _) in order.lost.iter().filter(|(_, successor)| *successor == self.id) {
            self.homes.entry(*lost).or_insert_with(Home::in_place_of_a_lost_one);
        }
        self.census.seen = Some(BTreeMap::new());
        for (_, resident) in self.residents.iter() {
            // The callers of an agent in doubt are here whatever its verdict.
            let is_in_doubt = matches!(resident.wait, Wait::Hop { .. });
            let certain =
                &resident.boundaries[..resident.boundaries.len() - usize::from(is_in_doubt)];
            if !certain.is_empty() {
                let agents = certain.iter().map(|boundary| boundary.agent);
                self.census.sight(
                    &resident.terms.launch,
                    resident.outermost(),
                    agents,
                    resident.letters_sent,
                );
            }
        }
    }

    fn list_the_living(&mut self) {
        let unstarted: BTreeSet<&LaunchKey> =
            self.queue.launches().chain(self.outbox.launches()).collect();
        for home in self.homes.values_mut() {
            home.for_each_running(|key, launch| launch.list_the_living(unstarted.contains(key)));
        }
    }

    fn report_sightings(&mut self, order: &CensusOrder, events: &mut Vec<Event>) {
        let seen = self.census.seen.take().unwrap_or_default();
        self.census.batches = seen.keys().map(|launch| launch.batch.clone()).collect();
        self.census.batches.extend(self.homes.values().flat_map(Home::batch_names));
        let mut by_home: BTreeMap<PlaceId, Vec<(LaunchKey, Sightings)>> = BTreeMap::new();
        for (launch, sightings) in seen {
            by_home.entry(launch.home(order.homes)).or_default().push((launch, sightings));
        }
        for (home, sightings) in by_home {
            self.outbox.push(home, Item::Letter(Letter::Sightings(sightings)), events);
        }
    }

    fn judge(&mut self, order: &CensusOrder, events: &mut Vec<Event>) {
        self.census.batches.clear();
        let mut running = Vec::new();
        for (id, home) in &mut self.homes {
            home.learn_of_lost_batches(&order.batches);
            home.for_each_running(|key, _| running.push((*id, key.clone())));
        }
        let place = order.lost.last().map_or(self.id, |(lost, _)| *lost);
        for (home, key) in running {
            self.with_launch(home, &key, events, |launch, effects| launch.judge(place, effects));
        }
    }
}
