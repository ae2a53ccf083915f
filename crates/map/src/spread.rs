//! *Spreading*: moving replicas away from the hosts whose places have the most work for their cores.
//!
//! Leadership can move only among a place's three nodes, so it cannot relieve three busy hosts that share their places.
//! This chooses slots to move when that has not been enough, and agents keep queueing.
//!
//! A host's work is reckoned from the map, as if each place were led by its preferred leader. It therefore does not
//! depend on who leads just now. Each move leaves both its hosts clearly less busy than the busier one was, so under a
//! steady load the moves come to an end, and none is undone.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use crate::{ClusterMap, Membership, NodeId};

/// A host sheds replicas only while it is this many times as busy as its region.
const TOLERANCE: f64 = 1.2;
/// A replica's new host must end up at most this many times as busy as its old one was.
const MARGIN: f64 = 0.85;
/// What each replica of a place costs, as a share of what leading it costs besides.
const REPLICA_SHARE: f64 = 0.25;
/// A slot with less than this share of its host's work is not worth copying.
const NEGLIGIBLE: f64 = 1.0 / 400.0;

/// What a node tells the coordinator of its work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    pub cores: u16,
    /// Whether agents have been queueing at it for a while.
    pub is_strained: bool,
    /// What leading each place has lately cost it, in any unit that all nodes share.
    pub led: BTreeMap<PlaceId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shift {
    pub place: PlaceId,
    pub from: NodeId,
    pub to: NodeId,
}

#[derive(Clone, Copy)]
struct Slot {
    place: PlaceId,
    node: NodeId,
    work: f64,
}

#[derive(Default)]
struct Host {
    nodes: Vec<NodeId>,
    cores: f64,
    work: f64,
    movable: Vec<Slot>,
}

impl Host {
    fn busyness_with(&self, more_work: f64) -> f64 {
        (self.work + more_work) / self.cores
    }
}

impl ClusterMap {
    /// Chooses up to `most` moves, each of another place. `work` has the nodes that are up.
    pub(crate) fn spread(
        &self,
        work: &BTreeMap<NodeId, &Work>,
        most: usize,
        may_take: impl Fn(PlaceId, NodeId) -> bool,
    ) -> Vec<Shift> {
        let strained = work.iter().filter(|(_, it)| it.is_strained);
        let regions: BTreeSet<_> = strained.map(|(node, _)| self.region_of_node(*node)).collect();
        let mut shifts = Vec::new();
        for region in regions {
            let mut hosts = self.hosts_in(region, work);
            let sum = |of: fn(&Host) -> f64| hosts.iter().map(of).sum::<f64>();
            let limit = TOLERANCE * sum(|it| it.work) / sum(|it| it.cores);
            while shifts.len() < most {
                hosts.sort_by(|a, b| a.busyness_with(0.0).total_cmp(&b.busyness_with(0.0)));
                let Some(mut source) = hosts.pop_if(|it| it.busyness_with(0.0) > limit) else {
                    break;
                };
                // A host that nothing can relieve stays out of the list.
                let Some((slot, target, to)) = self.best_relief(&source, &hosts, &may_take) else {
                    continue;
                };
                source.work -= slot.work;
                hosts[target].work += slot.work;
                hosts[target].nodes.rotate_left(1);
                hosts.push(source);
                hosts.iter_mut().for_each(|it| it.movable.retain(|it| it.place != slot.place));
                shifts.push(Shift { place: slot.place, from: slot.node, to });
            }
        }
        shifts
    }

    fn hosts_in(&self, region: Option<&str>, work: &BTreeMap<NodeId, &Work>) -> Vec<Host> {
        let mut hosts = BTreeMap::<&str, Host>::new();
        let mut leading = BTreeMap::<PlaceId, f64>::new();
        let members = work.iter().filter(|(node, _)| {
            self.membership(**node) == Membership::Member && self.region_of_node(**node) == region
        });
        for (node, work) in members {
            let host = hosts.entry(&self.nodes[node.0 as usize].host).or_default();
            host.nodes.push(*node);
            host.cores += f64::from(work.cores.max(1));
            for (place, cost) in &work.led {
                *leading.entry(*place).or_default() += *cost as f64;
            }
        }
        let first_slots = self.first_slots();
        for (place, cost) in leading.into_iter().filter(|(it, _)| !self.spans_regions(*it)) {
            let Some(entry) = self.places.get(place.0 as usize) else { continue };
            for (slot, &node) in entry.replicas.iter().enumerate() {
                let Some(host) = hosts.get_mut(&*self.nodes[node.0 as usize].host) else {
                    continue;
                };
                let work = cost * (REPLICA_SHARE + f64::from(slot == 0));
                host.work += work;
                // A node that prefers to lead only one place is taken to be that depot's own machine.
                if slot > 0 || !(entry.has_chosen_host || first_slots[&node] == 1) {
                    host.movable.push(Slot { place, node, work });
                }
            }
        }
        hosts.into_values().collect()
    }

    /// The move from `source` after which the busier of its two hosts is least busy. `targets` begin with the idlest.
    fn best_relief(
        &self,
        source: &Host,
        targets: &[Host],
        may_take: impl Fn(PlaceId, NodeId) -> bool,
    ) -> Option<(Slot, usize, NodeId)> {
        let (mut best, mut peak) = (None, source.busyness_with(0.0));
        let ceiling = MARGIN * peak;
        for slot in source.movable.iter().filter(|it| it.work > NEGLIGIBLE * source.work) {
            let mut others = self.replicas(slot.place).to_vec();
            others.retain(|node| *node != slot.node);
            let suits = |node: &&NodeId| {
                self.sharers_of_host(**node, self.replicas(slot.place)) == 0
                    && self.sharers_of_zone(**node, &others)
                        <= self.sharers_of_zone(slot.node, &others)
                    && may_take(slot.place, **node)
            };
            for (index, target) in targets.iter().enumerate() {
                let after = target.busyness_with(slot.work);
                let busier = after.max(source.busyness_with(-slot.work));
                if after <= ceiling
                    && busier < peak
                    && let Some(node) = target.nodes.iter().find(suits)
                {
                    (best, peak) = (Some((*slot, index, *node)), busier);
                }
            }
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeEntry;

    fn cluster(nodes: usize, hosts: usize, places: u32) -> ClusterMap {
        let entry = |it| NodeEntry { host: format!("host-{}", it % hosts), ..NodeEntry::default() };
        ClusterMap::new((0..nodes).map(entry).collect(), places, 1)
    }

    fn zipf(place: PlaceId) -> f64 {
        1e6 / f64::from(place.0 + 1).powf(0.8)
    }

    /// Moves slots until none is left to move, and says how many did.
    fn settle(map: &mut ClusterMap, cores: &[u16], cost: impl Fn(PlaceId) -> f64) -> usize {
        let mut moved = 0;
        loop {
            let work_of = |node: NodeId| {
                let led = map.place_ids().filter(|it| map.replicas(*it)[0] == node);
                let led = led.map(|place| (place, cost(place) as u64)).collect();
                Work { cores: cores[node.0 as usize], is_strained: true, led }
            };
            let work: Vec<Work> = map.node_ids().map(work_of).collect();
            let shifts = map.spread(&map.node_ids().zip(&work).collect(), 64, |_, _| true);
            if shifts.is_empty() {
                return moved;
            }
            moved += shifts.len();
            for Shift { place, from, to } in shifts {
                let replicas = &mut map.places[place.0 as usize].replicas;
                *replicas.iter_mut().find(|it| **it == from).unwrap() = to;
            }
        }
    }

    /// The work of the busiest core, over that of the average one.
    fn imbalance(map: &ClusterMap, cores: &[u16]) -> f64 {
        let mut work = vec![0.0; cores.len()];
        for place in map.place_ids() {
            for (node, share) in map.replicas(place).iter().zip([1.25, 0.25, 0.25]) {
                work[node.0 as usize] += share * zipf(place);
            }
        }
        let mean = work.iter().sum::<f64>() / f64::from(cores.iter().sum::<u16>());
        work.iter().zip(cores).map(|(it, cores)| it / f64::from(*cores)).fold(0.0, f64::max) / mean
    }

    #[test]
    fn a_skewed_load_is_evened_out_and_noise_then_moves_little() {
        let (mut map, cores) = (cluster(16, 16, 600), [8; 16]);
        assert!(imbalance(&map, &cores) > 1.4);
        assert!(settle(&mut map, &cores, zipf) < 100);
        assert!(imbalance(&map, &cores) <= TOLERANCE);
        let mut noisy = |phase: u32| {
            settle(&mut map, &cores, |it| zipf(it) * (0.95 + 0.05 * f64::from((it.0 + phase) % 3)))
        };
        assert!((0..3).map(&mut noisy).sum::<usize>() < 30);
        assert_eq!((0..30).map(noisy).sum::<usize>(), 0);
    }

    #[test]
    fn the_busiest_place_goes_to_the_one_large_host() {
        let (mut map, mut cores) = (cluster(40, 40, 600), [1; 40]);
        cores[33] = 8;
        settle(&mut map, &cores, zipf);
        assert_eq!(map.replicas(PlaceId(0))[0], NodeId(33));
        assert!(imbalance(&map, &cores) < 1.5);
    }

    #[test]
    fn no_two_replicas_come_to_share_a_host_and_nothing_moves_within_one() {
        let mut map = cluster(12, 6, 60);
        assert!(settle(&mut map, &[2; 12], zipf) > 0);
        for replicas in map.places.iter().map(|it| &it.replicas) {
            assert!(replicas.iter().all(|node| map.sharers_of_host(*node, replicas) == 1));
        }
        assert_eq!(settle(&mut cluster(16, 1, 600), &[2; 16], zipf), 0);
    }

    #[test]
    fn a_place_stays_led_from_its_own_machine_or_the_host_that_was_chosen_for_it() {
        let mut chosen = cluster(8, 8, 80);
        chosen.places.iter_mut().for_each(|it| it.has_chosen_host = true);
        for mut map in [chosen, cluster(8, 8, 8)] {
            let leaders =
                |map: &ClusterMap| Vec::from_iter(map.places.iter().map(|it| it.replicas[0]));
            let before = leaders(&map);
            assert!(settle(&mut map, &[4; 8], zipf) > 0);
            assert_eq!(leaders(&map), before);
        }
    }

    #[test]
    fn nothing_moves_while_the_nodes_keep_up() {
        let map = cluster(8, 8, 80);
        let work = Work { cores: 1, is_strained: false, led: [(PlaceId(0), 1000)].into() };
        let work = map.node_ids().map(|node| (node, &work)).collect();
        assert_eq!(map.spread(&work, 64, |_, _| true), []);
    }
}
