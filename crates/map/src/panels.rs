//! The registries of a large cluster without regions.
//!
//! If its places were the registrars, any one that is offline would hold up every batch. Registries can be offline too,
//! so two things limit the harm. They are in *panels*, of which a batch uses one, so two dead nodes stop only some
//! batches. And as far as the number of nodes allows, no two replicas of a registry are on nodes that share a place.
//! Then the failures that take a place offline stop no registry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use waypoint_place::panels::{PANELS, has_panels};

use crate::{ClusterMap, METADATA_GROUP, NodeId, REPLICAS_MAX};

/// So many leaders share a batch's claims at least, even if they are on the same three nodes.
const WIDTH_MIN: usize = 6;
const TRIOS_PER_PANEL_MAX: usize = 8;
/// So many nodes are tried as a trio's second, each with every node as its third.
const SECONDS_TRIED: usize = 16;

/// Deals sets of three nodes.
struct Dealer<'a> {
    map: &'a ClusterMap,
    /// The pairs of nodes whose failure stops a place or the metadata group.
    neighbours: BTreeSet<(NodeId, NodeId)>,
    /// How many trios have each pair. A node's pair with itself counts its own.
    dealt: BTreeMap<(NodeId, NodeId), usize>,
}

impl ClusterMap {
    /// Completes a new cluster's map, if it has no regions and is large enough to gain by registries.
    pub fn with_panels_if_large(self) -> ClusterMap {
        let places_min = match self.nodes.len() {
            // Every group has the same nodes. Registries only spare a reader the asking of all places.
            ..4 => 1000,
            // Every two nodes share a place, so a registry is as likely to be offline as one place.
            4..12 => 100,
            // With few places, a batch would come to need more nodes than it does without registries.
            nodes => 100.min(2 * nodes),
        };
        let is_wanted = self.count_regions() == 1 && self.places.len() >= places_min;
        if is_wanted { self.with_panels() } else { self }
    }

    pub fn with_panels(self) -> ClusterMap {
        let width = WIDTH_MIN.max(REPLICAS_MAX * self.trios_per_panel());
        let replicas = self.deal_panels(width);
        self.with_registries_at(replicas)
    }

    /// Where in `places` the registries of panels are, if there are any.
    pub fn panels_among_places(&self) -> Range<usize> {
        let registrars = Some(self.registrars()).filter(has_panels).unwrap_or_default();
        registrars.start as usize..registrars.end as usize
    }

    /// For a restored cluster, whose nodes are new.
    pub(crate) fn deal_panels_again(&mut self) {
        let registrars = self.registrars();
        if has_panels(&registrars) && self.count_regions() < REPLICAS_MAX {
            let dealt = self.deal_panels(registrars.len() / PANELS as usize);
            let registries = self.places.iter_mut().skip(registrars.start as usize).zip(dealt);
            for (registry, replicas) in registries.filter(|(it, _)| !it.replicas.is_empty()) {
                registry.replicas = replicas;
            }
        }
    }

    fn trios_per_panel(&self) -> usize {
        (self.nodes.len() / (REPLICAS_MAX * PANELS as usize)).clamp(1, TRIOS_PER_PANEL_MAX)
    }

    /// The replicas of every registry. Those of a panel take turns among its trios, whose nodes take turns to lead.
    fn deal_panels(&self, width: usize) -> Vec<Vec<NodeId>> {
        let places = self.place_ids().filter(|place| !self.spans_regions(*place));
        let neighbours = places.chain([METADATA_GROUP]).flat_map(|it| pairs(self.replicas(it)));
        let mut dealer = Dealer { map: self, neighbours: neighbours.collect(), dealt: [].into() };
        let panel = |_| {
            let trios = Vec::from_iter((0..self.trios_per_panel()).map(|_| dealer.deal()));
            (0..width).map(move |number| {
                let mut replicas = trios[number % trios.len()].clone();
                let turn = number / trios.len() % replicas.len();
                replicas.rotate_left(turn);
                replicas
            })
        };
        (0..PANELS).flat_map(panel).collect()
    }
}

impl Dealer<'_> {
    fn deal(&mut self) -> Vec<NodeId> {
        let mut best = vec![Vec::new()];
        for tried in [1, SECONDS_TRIED, 1].into_iter().take(self.map.nodes.len()) {
            let longer = best.iter().flat_map(|chosen: &Vec<NodeId>| {
                let others = self.map.node_ids().filter(|node| !chosen.contains(node));
                others.map(|node| [chosen, &[node][..]].concat())
            });
            best = longer.collect();
            best.sort_by_cached_key(|nodes| self.cost(nodes));
            best.truncate(tried);
        }
        let trio = best.swap_remove(0);
        for pair in pairs(&trio).chain(trio.iter().map(|node| (*node, *node))) {
            *self.dealt.entry(pair).or_default() += 1;
        }
        trio
    }

    /// The most important comes first.
    fn cost(&self, nodes: &[NodeId]) -> [usize; 5] {
        let host = |node: NodeId| self.map.node(node).map(|it| &it.host);
        let dealt = |pair| self.dealt.get(&pair).copied().unwrap_or(0);
        let is_neighbourly = pairs(nodes).any(|pair| self.neighbours.contains(&pair));
        [
            pairs(nodes).map(|(one, other)| self.map.sharers_of_zone(one, &[other])).sum(),
            pairs(nodes).filter(|(one, other)| host(*one) == host(*other)).count(),
            usize::from(is_neighbourly),
            pairs(nodes).map(dealt).sum(),
            nodes.iter().map(|node| dealt((*node, *node))).sum(),
        ]
    }
}

fn pairs(nodes: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    let all = nodes.iter().flat_map(move |one| nodes.iter().map(move |other| (*one, *other)));
    all.filter(|(one, other)| one < other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeEntry;

    fn nodes(count: u32) -> Vec<NodeEntry> {
        (0..count).map(|it| NodeEntry { host: format!("h{it}"), ..NodeEntry::default() }).collect()
    }

    fn new(count: u32, places: u32) -> ClusterMap {
        ClusterMap::new(nodes(count), places, 1).with_panels_if_large()
    }

    /// For each pair of nodes, the panels that its failure stops.
    fn stopped_panels(map: &ClusterMap) -> BTreeMap<(NodeId, NodeId), BTreeSet<usize>> {
        let (mut stopped, width) = (BTreeMap::new(), map.registrars().len() / PANELS as usize);
        for (number, registry) in map.places[map.first_registrar as usize..].iter().enumerate() {
            for pair in pairs(&registry.replicas) {
                stopped.entry(pair).or_insert_with(BTreeSet::new).insert(number / width);
            }
        }
        stopped
    }

    fn require_panels_apart_from_places(map: &ClusterMap) {
        let stopped = stopped_panels(map);
        let mut of_places = map.places[..600].iter().flat_map(|place| pairs(&place.replicas));
        assert!(of_places.all(|pair| !stopped.contains_key(&pair)), "{}", map.nodes.len());
        assert!(stopped.values().all(|panels| panels.len() == 1), "{}", map.nodes.len());
    }

    #[test]
    fn the_nodes_that_take_a_place_offline_stop_no_registry_and_others_only_one_panel() {
        for count in (14..50).chain([128, 600]) {
            require_panels_apart_from_places(&new(count, 600));
        }
        require_panels_apart_from_places(&new(4, 600).restored_on(nodes(32)).unwrap());
    }

    #[test]
    fn no_two_nodes_of_four_or_more_stop_every_panel() {
        for count in 4..14 {
            let stopped = stopped_panels(&new(count, 600));
            assert!(stopped.values().all(|panels| panels.len() <= 3), "{count}: {stopped:?}");
        }
    }

    #[test]
    fn only_a_large_cluster_has_panels() {
        let large = [(1, 1000), (5, 100), (12, 24), (100, 100)].map(|it| (it, true));
        let small = [(3, 600), (5, 99), (12, 23)].map(|it| (it, false));
        for ((count, places), is_large) in large.into_iter().chain(small) {
            let map = new(count, places);
            assert_eq!(has_panels(&map.registrars()), is_large);
            assert_eq!(map.count_places(), places as usize);
            assert!(map.places.iter().all(|it| it.replicas.len() == (count as usize).min(3)));
        }
    }
}
