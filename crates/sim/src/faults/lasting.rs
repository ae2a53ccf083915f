//! Links that fail permanently and silently. All the work must finish in spite of them.
//!
//! Either a few pairs of nodes are disconnected, or a few nodes lose nearly all their peers. A cut
//! may affect both directions, one direction, or only one lane. A link is left intact if progress
//! is not promised without it: each group keeps a pair of replicas that can talk, and any two nodes
//! keep a route through at most one neighbour of each.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_node::{Arrival, ClusterMap, Lane, Membership, NodeId};
use waypoint_place::PlaceId;

use crate::check::Checked;
use crate::random::Random;
use crate::sim::Sim;

const MEND_EVERY: Duration = Duration::from_millis(500);
/// A move that is still held up this long after the storm is let through. The run goes on, but fails at its end.
const HELD_UP_AFTER: Duration = Duration::from_secs(45);

/// Two nodes, with the lower id first.
type Pair = (NodeId, NodeId);

fn pair(a: NodeId, b: NodeId) -> Pair {
    (a.min(b), a.max(b))
}

pub async fn cut_links_for_good(sim: &Sim) -> Checked {
    let Some(seed) = sim.scenario.lasting_cuts_seed else { return Ok(()) };
    let (mut random, map) = (Random::new(seed), sim.map());
    sim.sleep(random.millis(1..=1500)).await;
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
            if !is_bearable(sim, &with_it) {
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

/// Restores the links between neighbours for the audit, which compares the replicas, and those of removed
/// nodes, which must hear that they are to stop. Links between other nodes that share no group stay cut.
pub fn mend_links_between_replicas(sim: &Sim) {
    let map = sim.map();
    let is_removed = |node| map.membership(node) == Membership::Removed;
    sim.world().network.lasting_cuts.retain(|(from, to, _)| {
        !map.neighbours_of(*from).contains(to) && !is_removed(*from) && !is_removed(*to)
    });
}

/// Operators change the groups, and give nodes up, without regard to the cuts. This mends just the links
/// that progress comes to need. It never returns.
pub async fn keep_cuts_bearable(sim: &Sim) -> Checked {
    while sim.scenario.lasting_cuts_seed.is_some() {
        sim.sleep(MEND_EVERY).await;
        let cuts = sim.world().network.lasting_cuts.clone();
        let pairs: BTreeSet<Pair> = cuts.iter().map(|(from, to, _)| pair(*from, *to)).collect();
        let mut kept = BTreeSet::new();
        for link in pairs {
            kept.insert(link);
            let is_k6d =
                sim.now() > sim.scenario.storm + HELD_UP_AFTER && holds_up_a_move(sim, &kept);
            if is_k6d {
                sim.world().known_issues.insert("K6d: a link had to be mended for a move");
            }
            if is_k6d || !is_bearable(sim, &kept) {
                kept.remove(&link);
                sim.reach("cut for good: mended after all");
                sim.tell(format_args!("mended after all: {} and {}", link.0, link.1));
            }
        }
        let is_kept_twice = |place| cut_off_replica(sim.map().replicas(place), &kept).is_some();
        if !sim.is_stormy() && sim.map().groups().any(is_kept_twice) {
            sim.reach("cut for good: a replica from both others");
        }
        sim.world().network.lasting_cuts.retain(|(from, to, _)| kept.contains(&pair(*from, *to)));
    }
    std::future::pending().await
}

fn is_gone(sim: &Sim, map: &ClusterMap, node: NodeId) -> bool {
    map.membership(node) == Membership::Removed || sim.world().host(node).is_written_off
}

fn is_unsettled(sim: &Sim, place: PlaceId, node: NodeId) -> bool {
    sim.world().host(node).status().is_some_and(|it| it.unsettled.contains(&place))
}

/// The replica that is cut off from both others.
fn cut_off_replica(slots: &[NodeId], broken: &BTreeSet<Pair>) -> Option<NodeId> {
    let cuts_of = |node| slots.iter().filter(|it| broken.contains(&pair(node, **it))).count();
    slots.iter().copied().find(|node| cuts_of(*node) == 2)
}

/// Whether a group has a slot to move or fill, and a replica that cannot recover because it is cut off from both others.
fn holds_up_a_move(sim: &Sim, broken: &BTreeSet<Pair>) -> bool {
    let map = sim.map();
    let is_held_up = |place| {
        cut_off_replica(map.replicas(place), broken).is_some_and(|it| is_unsettled(sim, place, it))
    };
    let must_move = |place: &PlaceId| {
        let slots = map.slot_assignment(*place);
        let must_leave = |node| !map.membership(node).stays() || map.down.contains(&node);
        slots.arrival.is_some() || slots.unfilled.is_some() || map.members(*place).any(must_leave)
    };
    map.groups().filter(must_move).any(is_held_up)
}

fn is_bearable(sim: &Sim, broken: &BTreeSet<Pair>) -> bool {
    let map = &sim.map();
    let is_gone = |node| is_gone(sim, map, node);
    let can_talk = |a, b| !broken.contains(&pair(a, b)) && !is_gone(a) && !is_gone(b);
    // A group of three bears one broken link, or one node that is gone, but not both.
    let has_quorum = |slots: &[NodeId]| {
        let left: Vec<NodeId> = slots.iter().copied().filter(|node| !is_gone(*node)).collect();
        let cut = broken.iter().filter(|(a, b)| left.contains(a) && left.contains(b));
        cut.count() <= usize::from(left.len() == 3)
    };
    // A replica that is cut off from both others is as good as dead, and they need it if they have restarted
    // before they could exclude it.
    let is_done_without = |place: PlaceId, node: NodeId| {
        let mut others = map.replicas(place).iter().filter(|it| **it != node);
        sim.is_excluded(place, node) || !others.any(|it| is_unsettled(sim, place, *it))
    };
    let can_serve = |place: PlaceId| {
        let slots = map.replicas(place);
        let pair_without = |node| Vec::from_iter(slots.iter().copied().filter(|it| *it != node));
        match cut_off_replica(slots, broken) {
            Some(node) => {
                let others = pair_without(node);
                can_talk(others[0], others[1]) && is_done_without(place, node)
            }
            None => has_quorum(slots),
        }
    };
    // A move needs some node that the group could bear, though not the one that was chosen.
    let can_move = |(place, arrival): (PlaceId, Arrival)| {
        let mut stay = map.replicas(place).to_vec();
        stay.retain(|node| Some(*node) != arrival.from && *node != arrival.node);
        let mut spare = map.node_ids().filter(|node| map.membership(*node).stays());
        let is_free = |node| node == arrival.node || !map.replicas(place).contains(&node);
        let fits = |node| !is_gone(node) && has_quorum(&[&stay[..], &[node]].concat());
        spare.any(|node| is_free(node) && fits(node)) || fits(arrival.node) || is_gone(arrival.node)
    };
    let circle = |node| {
        map.neighbours_of(node).into_iter().chain([node]).filter(move |it| can_talk(node, *it))
    };
    let has_way = |(a, b): &Pair| {
        let has_detour = circle(*a).any(|near| circle(*b).any(|far| can_talk(near, far)));
        has_detour || is_gone(*a) || is_gone(*b)
    };
    map.groups().all(can_serve) && map.arrivals().all(can_move) && broken.iter().all(has_way)
}
