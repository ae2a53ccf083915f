//! Finding leaders among answers that were given at different moments.

use std::cell::Cell;
use std::future::ready;

use waypoint_node::HistoryPage;
use waypoint_place::{PlaceId, PlaceSummary};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(120);

fn two_places_on_three_nodes() -> ClusterMap {
    let node = |number| NodeEntry {
        name: format!("n{number}"),
        host: String::new(),
        peer_address: String::new(),
        http_address: String::new(),
        membership: Membership::Member,
        region: None,
        zone: None,
    };
    ClusterMap::new((0..3).map(node).collect(), 2, 10)
}

fn leading(places: &[u32]) -> Option<NodeMetrics> {
    let place_summary = PlaceSummary {
        capacity: 10,
        agents: 0,
        in_doubt: 0,
        oldest_doubt: None,
        launches_running: 0,
        is_halted: false,
    };
    let lead = |place: &u32| PlaceMetrics {
        place: PlaceId(*place),
        term: 1,
        place_summary,
        hops_per_second: 0.0,
    };
    let (started, now, from, until, tallies) = Default::default();
    Some(NodeMetrics {
        halted: Vec::new(),
        times_of_day: Default::default(),
        replicas: 2,
        recovering: 0,
        readmitting: 0,
        is_rejoining: false,
        is_stalled: false,
        leaderless: Vec::new(),
        led: places.iter().map(lead).collect(),
        launches: Default::default(),
        neighbours: 2,
        unreachable: Vec::new(),
        is_congested: false,
        is_short_of_disk: false,
        is_disk_full: false,
        is_disk_hung: false,
        is_stopping: false,
        counters: Default::default(),
        hop_times: Default::default(),
        history: HistoryPage { started, now, from, until, tallies },
    })
}

async fn healths(
    by_node: [Option<NodeMetrics>; 3],
    timeout: Duration,
    ask: impl Fn(NodeId) -> Option<NodeMetrics>,
) -> Vec<PlaceHealth> {
    let (map, deadline) = (two_places_on_three_nodes(), Instant::now() + timeout);
    let leaders = find_leaders(&map, &by_node, deadline, |node| ready(ask(node))).await;
    watched(&map, &leaders)
        .map(|(place, leader)| place_health(&map, place, leader, &by_node))
        .collect()
}

/// When one place's leadership transfer has finished, the other place is between two leaders.
#[tokio::test]
async fn a_place_whose_lead_is_changing_hands_is_healthy() {
    let asked = Cell::new(0);
    let ask = |node| {
        asked.set(asked.get() + 1);
        leading(if node == NodeId(2) && asked.get() > 3 { &[1] } else { &[] })
    };
    let found = healths([leading(&[0]), leading(&[]), leading(&[])], TIMEOUT, ask).await;
    assert_eq!(found, [PlaceHealth::Healthy; 2]);
}

#[tokio::test]
async fn a_place_that_finds_no_leader_is_unavailable() {
    let by_node = [leading(&[0]), leading(&[]), None];
    let found = healths(by_node, HANDOVER_TIME_MIN, |_| leading(&[])).await;
    assert_eq!(found, [PlaceHealth::Degraded, PlaceHealth::Unavailable]);
}

#[tokio::test]
async fn a_place_without_a_quorum_is_not_waited_for() {
    let found = healths([leading(&[0]), None, None], TIMEOUT, |_| panic!("it asked again")).await;
    assert_eq!(found, [PlaceHealth::Unavailable; 2]);
}
