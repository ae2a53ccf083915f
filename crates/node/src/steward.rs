//! Carrying out what the map says is to happen: retirements, and the census after a loss.
//!
//! The node that leads the map's own group does it, so an operator's command may be interrupted
//! without leaving anything half done. It keeps nothing that matters: every errand can be repeated,
//! and the next steward starts again from the map. Two at once would only repeat each other.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_place::{CensusOrder, Command, Era, Moment, Name, Phase, PlaceId, Reply, Standing};

use crate::map::{ClusterMap, Edit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    Close(PlaceId),
    /// A handover cannot be taken back, so a place that is handing over is lost if its successor is.
    /// None is therefore begun until the successor has answered.
    PingSuccessor {
        place: PlaceId,
        successor: PlaceId,
    },
    Seal {
        attempt: u64,
    },
    Census {
        era: Era,
        phase: Phase,
        place: PlaceId,
    },
}

#[derive(Default)]
pub struct Steward {
    pub due: Moment,
    census: Progress,
    /// The retiring places that were ready to hand over when they last answered.
    ready: BTreeSet<PlaceId>,
}

#[derive(Default)]
struct Progress {
    era: Era,
    phase: Phase,
    finished: BTreeSet<PlaceId>,
    batches: BTreeSet<Name>,
}

impl Steward {
    pub fn has_work(map: &ClusterMap) -> bool {
        map.census.is_some() || retiring(map).next().is_some()
    }

    /// All that should be under way now.
    pub fn errands(&mut self, map: &ClusterMap) -> BTreeMap<Errand, (PlaceId, Command)> {
        let mut errands = self.census_errands(map);
        match map.handover {
            Some(handover) => {
                let (attempt, successor) = (handover.attempt, handover.successor);
                let drops_tables = map.places[handover.place.0 as usize].drops_tables;
                let seal = Command::Seal { attempt, successor, drops_tables };
                errands.insert(Errand::Seal { attempt }, (handover.place, seal));
            }
            None => {
                for place in retiring(map) {
                    errands.insert(Errand::Close(place), (place, Command::Close));
                    if self.ready.contains(&place)
                        && let Ok(successor) = map.successor_for(place)
                    {
                        let errand = Errand::PingSuccessor { place, successor };
                        errands.insert(errand, (successor, Command::Ping));
                    }
                }
            }
        }
        errands
    }

    fn census_errands(&mut self, map: &ClusterMap) -> BTreeMap<Errand, (PlaceId, Command)> {
        let Some(census) = &map.census else { return BTreeMap::new() };
        if self.census.era != census.era {
            self.census = Progress { era: census.era, ..Progress::default() };
        }
        let Progress { era, phase, ref finished, ref batches } = self.census;
        // An estate must not change hands while its launches are being counted. Fencing comes
        // first, because the handover may be waiting for a verdict from the lost place.
        if phase != Phase::Fence && map.handover.is_some() {
            return BTreeMap::new();
        }
        let directory = map.directory();
        let order = CensusOrder {
            era,
            phase,
            lost: census.lost.iter().map(|lost| (*lost, directory.resolve(*lost))).collect(),
            registrars: map.registrars,
            batches: if phase == Phase::Judge {
                batches.iter().cloned().collect()
            } else {
                Vec::new()
            },
        };
        let remaining = directory.living().filter(|place| !finished.contains(place));
        remaining
            .map(|place| {
                (Errand::Census { era, phase, place }, (place, Command::Census(order.clone())))
            })
            .collect()
    }

    /// Gives the edit that the reply calls for, if any.
    pub fn handle_reply(&mut self, map: &ClusterMap, errand: Errand, reply: Reply) -> Option<Edit> {
        match (errand, reply) {
            (Errand::Close(place), Reply::Occupancy(occupancy)) => {
                let drops_tables = map.places[place.0 as usize].drops_tables;
                match occupancy.allows_sealing(drops_tables) {
                    true => self.ready.insert(place),
                    false => self.ready.remove(&place),
                };
                None
            }
            (Errand::PingSuccessor { place, .. }, Reply::Done) => {
                self.ready.take(&place).map(Edit::BeginHandover)
            }
            (Errand::Seal { attempt }, Reply::Done) => Some(Edit::FinishHandover { attempt }),
            (Errand::Seal { attempt }, Reply::Occupancy(_)) => {
                Some(Edit::AbandonHandover { attempt })
            }
            (Errand::Census { era, phase, place }, Reply::Batches(batches))
                if (era, phase) == (self.census.era, self.census.phase) =>
            {
                self.census.finished.insert(place);
                self.census.batches.extend(batches);
                self.review_census(map)
            }
            _ => None,
        }
    }

    /// Moves on if every place has finished the phase.
    pub fn review_census(&mut self, map: &ClusterMap) -> Option<Edit> {
        let census = &mut self.census;
        let is_over = |place| map.replicas(place).is_empty() || census.finished.contains(&place);
        if map.census.as_ref()?.era != census.era || !map.place_ids().all(is_over) {
            return None;
        }
        census.phase = match census.phase {
            Phase::Fence => Phase::Watch,
            Phase::Watch => Phase::List,
            Phase::List => Phase::Part,
            Phase::Part => Phase::Report,
            Phase::Report => Phase::Judge,
            Phase::Judge => return Some(Edit::FinishCensus { era: census.era }),
        };
        census.finished.clear();
        self.due = Moment::default();
        None
    }
}

fn retiring(map: &ClusterMap) -> impl Iterator<Item = PlaceId> {
    map.place_ids().filter(|place| map.standing(*place) == Some(Standing::Retiring))
}
