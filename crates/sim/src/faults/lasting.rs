//! Links that fail permanently and silently. All the work must finish in spite of them.
//!
//! Either a few pairs of nodes are disconnected, or a few nodes lose nearly all their peers. A cut
//! may affect both directions, one direction, or only one lane. A link is left intact if progress
//! is not promised without it: each group keeps a pair of replicas that can talk, and any two nodes
//! keep a route through at most one neighbour of each.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_node::{ClusterMap, Lane, NodeId};

use crate::check::Checked;
use crate::random::Random;
use crate::sim::Sim;

const POLL_EVERY: Duration = Duration::from_millis(20);

/// Two nodes, with the lower id first.
type Pair = (NodeId, NodeId);

fn pair(a: NodeId, b: NodeId) -> Pair {
    (a.min(b), a.max(b))
}

pub async fn cut_links_for_good(sim: &Sim) -> Checked {
    let Some(seed) = sim.scenario.lasting_cuts_seed else { return Ok(()) };
    let (mut random, map) = (Random::new(seed), sim.map());
    sim.sleep(random.millis(1..=1500)).await;
    // A replica that starts must hear from both others. So links between replicas are cut only in
    // runs with no other faults, which could restart one.
    let may_part_replicas = sim.scenario.saboteurs == 0;
    while may_part_replicas && is_any_recovering(sim) {
        sim.sleep(POLL_EVERY).await;
    }
    let mut broken = BTreeSet::new();
    for _ in 0..random.number(1..=3) {
        let victim = random.pick(&sim.nodes());
        let peers = if random.percent(30) { vec![random.pick(&sim.nodes())] } else { sim.nodes() };
        let (is_mute, is_deaf) = random.pick(&[(true, true), (true, false), (false, true)]);
        let lanes =
            if random.percent(25) { vec![random.pick(&Lane::ALL)] } else { Lane::ALL.into() };
        for peer in peers.into_iter().filter(|peer| *peer != victim) {
            let is_neighbour = map.neighbours_of(victim).contains(&peer);
            let with_it = &broken | &BTreeSet::from([pair(victim, peer)]);
            let is_whole_link = lanes.len() == Lane::ALL.len();
            if (is_neighbour && !(may_part_replicas && is_whole_link))
                || !is_bearable(&map, &with_it)
            {
                continue;
            }
            broken = with_it;
            let links = [is_mute.then_some((victim, peer)), is_deaf.then_some((peer, victim))];
            for (from, to) in links.into_iter().flatten() {
                sim.tell(format_args!("cut for good: {from}>{to} {lanes:?}"));
                sim.world().network.lasting_cuts.extend(lanes.iter().map(|it| (from, to, *it)));
            }
            sim.reach(if is_neighbour {
                "cut for good: replicas"
            } else {
                "cut for good: strangers"
            });
        }
    }
    Ok(())
}

/// Restores the links between neighbours for the audit, which compares the replicas. Links between
/// nodes that share no group stay cut.
pub fn mend_links_between_replicas(sim: &Sim) {
    let map = sim.map();
    sim.world().network.lasting_cuts.retain(|(from, to, _)| !map.neighbours_of(*from).contains(to));
}

fn is_any_recovering(sim: &Sim) -> bool {
    sim.world().hosts.iter().any(|host| host.status().is_none_or(|status| status.recovering > 0))
}

fn is_bearable(map: &ClusterMap, broken: &BTreeSet<Pair>) -> bool {
    let can_talk = |a, b| !broken.contains(&pair(a, b));
    let has_quorum = |slots: &[NodeId]| {
        broken.iter().filter(|(a, b)| slots.contains(a) && slots.contains(b)).count() <= 1
    };
    let circle = |node| {
        map.neighbours_of(node).into_iter().chain([node]).filter(move |it| can_talk(node, *it))
    };
    let has_way = |(a, b): &Pair| circle(*a).any(|near| circle(*b).any(|far| can_talk(near, far)));
    map.groups().all(|place| has_quorum(map.replicas(place))) && broken.iter().all(has_way)
}
