//! Nine nodes in a square, in which n0 reaches n4 through n1 or n3.

use std::collections::BTreeSet;

use waypoint_place::{CargoKind, PlaceId, Sequence};

use super::*;

const N0: NodeId = NodeId(0);
const N1: NodeId = NodeId(1);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const QUESTION: Item = Item::WhoLeads(PlaceId(4));

fn at(ms: u64) -> Moment {
    Moment(ms * 1000)
}

fn mesh(me: NodeId, removed: &[NodeId]) -> Mesh {
    let mut mesh = Mesh::new(me, Settings::default());
    mesh.adopt(Grid::of((0..9).map(|id| ((), removed.contains(&NodeId(id))))));
    mesh
}

fn relayed(from: NodeId, to: NodeId, item: Item) -> Relayed {
    Relayed { from, to, may_wait: false, item }
}

fn verdict() -> Item {
    let body = Body::Verdict { verdict: Verdict::Accepted, advice: Default::default() };
    let message = Message { from: PlaceId(4), to: PlaceId(0), sequence: Sequence(1), body };
    Item::Place { term: 1, message }
}

/// Returns where n0 sends its question for n4. Every relay that is not in `silent` answers checks at
/// once.
fn ask(mesh: &mut Mesh, ms: u64, silent: &[NodeId]) -> NodeId {
    mesh.send(N4, QUESTION, 10);
    let mut way = None;
    for (next, load) in mesh.take_loads(at(ms), |_| false) {
        for (Relayed { item, .. }, _) in load {
            match item {
                Item::Check(_) if silent.contains(&next) => {}
                Item::Check(sent_at) => {
                    mesh.receive(at(ms), next, relayed(next, N0, Item::Checked(sent_at)));
                }
                _ => way = Some(next),
            }
        }
    }
    way.unwrap()
}

#[test]
fn a_node_of_six_hundred_talks_to_about_fifty() {
    let grid = Grid::of((0..600).map(|id| ((), id == 77)));
    let mut links = vec![BTreeSet::new(); 600];
    let nodes = || (0..600).map(NodeId).filter(|node| grid.has(*node));
    for (a, b) in nodes().flat_map(|a| nodes().map(move |b| (a, b))) {
        for next in grid.relays(a, b).unwrap_or([b, b]) {
            assert!(grid.has(next));
            links[a.0 as usize].insert(next);
            links[next.0 as usize].insert(b);
        }
    }
    assert!(links.iter().all(|peers| peers.len() <= 75));
    assert!(links.iter().map(BTreeSet::len).sum::<usize>() <= 50 * 600);
}

#[test]
fn a_relay_is_in_the_region_of_one_end() {
    let region = |node: NodeId| (node.0 % 7).min(2);
    let grid = Grid::of((0..100).map(|id| (region(NodeId(id)), false)));
    for (a, b) in (0..100).flat_map(|a| (0..100).map(move |b| (NodeId(a), NodeId(b)))) {
        let mut relays = grid.relays(a, b).into_iter().flatten();
        assert!(relays.all(|relay| [region(a), region(b)].contains(&region(relay))));
    }
}

#[test]
fn silence_tries_every_way_and_an_answer_keeps_one_for_a_while() {
    let mesh = &mut mesh(N0, &[]);
    assert_eq!([0, 100, 500, 1000, 2000].map(|ms| ask(mesh, ms, &[])), [N1, N1, N3, N3, N4]);
    mesh.receive(at(2001), N4, relayed(N4, N0, verdict()));
    assert_eq!(ask(mesh, 6000, &[]), N4);
    mesh.receive(at(6001), N4, relayed(N4, N0, verdict()));
    assert_eq!(ask(mesh, 8000, &[]), N1);
}

#[test]
fn a_slow_relay_is_passed_over_until_it_is_quick_again() {
    let mesh = &mut mesh(N0, &[]);
    assert_eq!([0; 6].map(|ms| ask(mesh, ms, &[N1])), [N1; 6]);
    assert_eq!([5, 20].map(|ms| ask(mesh, ms, &[N1])), [N1, N3]);
    for (ms, way) in [(1000, N3), (1001, N1)] {
        mesh.receive(at(ms), N3, relayed(N4, N0, verdict()));
        assert_eq!(ask(mesh, ms, &[]), way);
    }
}

#[test]
fn silence_does_not_lead_back_to_a_relay_that_has_been_found_slow_meanwhile() {
    let mesh = &mut mesh(N0, &[]);
    assert_eq!([0, 0, 0, 0, 0, 300].map(|ms| ask(mesh, ms, &[N1])), [N1; 6]);
    assert_eq!(ask(mesh, 900, &[N1]), N3);
}

#[test]
fn broken_relays_are_given_up_at_once() {
    let mesh = &mut mesh(N0, &[]);
    for way in [N1, N3] {
        assert_eq!(ask(mesh, 0, &[N1, N3]), way);
        assert_eq!(mesh.handle_unreachable(at(0), way), [N4]);
    }
    assert_eq!(ask(mesh, 0, &[N1, N3]), N4);
}

#[test]
fn a_relay_tells_of_a_node_that_it_cannot_reach() {
    let (relay, sender) = (&mut mesh(N1, &[]), &mut mesh(N0, &[]));
    assert_eq!(relay.receive(at(0), N0, relayed(N0, N4, QUESTION)), None);
    relay.handle_unreachable(at(1), N4);
    let (notice, _) = relay.take_loads(at(1), |_| false).remove(&N0).unwrap().remove(0);
    assert_eq!(sender.receive(at(2), N1, notice), Some((N1, Item::CannotReach(N4))));
    assert_eq!(ask(sender, 2, &[]), N4);
}

#[test]
fn a_verdict_waits_for_company_and_goes_back_the_way_that_the_question_came() {
    let mesh = &mut mesh(N4, &[]);
    assert_eq!(mesh.receive(at(0), N3, relayed(N0, N4, QUESTION)), Some((N0, QUESTION)));
    mesh.send(N0, verdict(), 10);
    assert!(mesh.take_loads(at(1), |_| false).is_empty());
    assert_eq!(mesh.next_deadline(), Some(at(1) + mesh.settings.verdict_wait));
    assert!(mesh.take_loads(at(2), |node| node == N3).contains_key(&N3));
}

#[test]
fn a_removed_node_is_not_heard_through_a_relay_and_nor_is_what_needs_an_envelope() {
    assert_eq!(mesh(N4, &[N0]).receive(at(0), N1, relayed(N0, N4, QUESTION)), None);
    assert_eq!(mesh(N4, &[]).receive(at(0), N1, relayed(N0, N4, Item::Removed)), None);
}

/// A probe stands in for an offer, because the mesh treats both alike.
fn probe() -> Item {
    let body = Body::Probe { floor: Sequence(0), kind: CargoKind::Hop, cargo_bytes: 0, attempt: 1 };
    let message = Message { from: PlaceId(0), to: PlaceId(4), sequence: Sequence(1), body };
    Item::Place { term: 1, message }
}

fn sent(mesh: &mut Mesh, ms: u64) -> Vec<(NodeId, Item)> {
    let loads = mesh.take_loads(at(ms), |_| false).into_iter();
    loads.flat_map(|(next, load)| load.into_iter().map(move |(it, _)| (next, it.item))).collect()
}

fn mesh_that_has_probed() -> Mesh {
    let mut mesh = mesh(N0, &[]);
    mesh.send(N4, probe(), 10);
    assert_eq!(sent(&mut mesh, 0), [(N1, probe())]);
    mesh
}

#[test]
fn what_a_silent_relay_was_given_goes_once_by_the_other() {
    let mesh = &mut mesh_that_has_probed();
    assert_eq!(mesh.next_deadline(), Some(at(65)));
    assert_eq!(sent(mesh, 65), [(N1, Item::Check(at(65)))]);
    assert_eq!(sent(mesh, 85), [(N3, probe())]);
    assert_eq!(mesh.next_deadline(), None);
}

#[test]
fn a_slow_destination_is_sent_no_second_copy() {
    let mesh = &mut mesh_that_has_probed();
    assert_eq!(sent(mesh, 65), [(N1, Item::Check(at(65)))]);
    mesh.receive(at(66), N1, relayed(N1, N0, Item::Checked(at(65))));
    assert_eq!(sent(mesh, 85), []);
    assert_eq!(mesh.next_deadline(), None);
}

#[test]
fn a_verdict_in_time_leaves_nothing_to_do() {
    let mesh = &mut mesh_that_has_probed();
    mesh.receive(at(50), N1, relayed(N4, N0, verdict()));
    assert_eq!(mesh.next_deadline(), None);
}

#[test]
fn a_retry_avoids_the_relay_that_was_tried_though_that_has_since_become_the_worse() {
    let mesh = &mut mesh(N0, &[]);
    assert_eq!([0; 6].map(|ms| ask(mesh, ms, &[N1])), [N1; 6]);
    assert_eq!(ask(mesh, 500, &[N1]), N3);
}

#[test]
fn a_verdict_tells_how_long_its_sender_and_its_relay_have_held_it() {
    let (mut sender, mut relay) = (mesh(N4, &[]), mesh(N3, &[]));
    sender.receive(at(0), N3, relayed(N0, N4, QUESTION));
    sender.send(N0, verdict(), 10);
    sender.take_loads(at(1), |_| false);
    let (sent, _) = sender.take_loads(at(8), |_| true).remove(&N3).unwrap().remove(0);
    relay.receive(at(500), N4, sent);
    let (passed_on, _) = relay.take_loads(at(510), |_| true).remove(&N0).unwrap().remove(0);
    let Some(Body::Verdict { advice, .. }) = body(&passed_on.item) else { panic!() };
    assert_eq!(advice.held_micros, 17_000);
}
