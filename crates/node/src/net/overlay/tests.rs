//! Nine overlays in a square, in which n0 reaches n4 through n1 or n3. What the overlay achieves and
//! costs in a whole cluster is tested in the simulator.

use waypoint_map::NodeEntry;
use waypoint_place::{Message, PlaceId, Sequence, Verdict};

use super::*;

const N0: NodeId = NodeId(0);
const N1: NodeId = NodeId(1);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const QUESTION: Item = Item::WhoLeads(PlaceId(4));
const ANSWER: Item = Item::Leader { place: PlaceId(4), term: 1, leader: None, is_redirect: false };

struct Square {
    now: Moment,
    nodes: Vec<(Overlay, Outbox)>,
    /// The directions in which nothing passes.
    cuts: Vec<(NodeId, NodeId)>,
    /// Every item that has been put on a link, in order.
    sent: Vec<Routed>,
    /// The items that the overlays have passed to their nodes.
    delivered: Vec<Routed>,
}

fn via(relay: NodeId) -> Path {
    Path::direct(N0, N4).via([Some(relay), None])
}

impl Square {
    fn new() -> Square {
        Square::of(9)
    }

    fn of(count: u32) -> Square {
        let entry = |id| NodeEntry {
            name: format!("n{id}"),
            host: format!("host-{id}"),
            peer_address: String::new(),
            http_address: String::new(),
            membership: Default::default(),
            region: None,
            zone: None,
        };
        let map = Arc::new(ClusterMap::new((0..count).map(entry).collect(), count, 1));
        let settings =
            Settings { unrelayed_nodes_max: 0, relays_to_neighbours: true, ..Settings::default() };
        let node = |id| {
            let (mut overlay, mut outbox) =
                (Overlay::new(id, settings.clone(), map.clone()), Outbox::default());
            overlay.adopt(&map, &BTreeSet::new());
            outbox.grow_to(count as usize);
            (overlay, outbox)
        };
        let (now, cuts, sent, delivered) = Default::default();
        Square { now, nodes: map.node_ids().map(node).collect(), cuts, sent, delivered }
    }

    fn overlay(&mut self, node: NodeId) -> &mut Overlay {
        &mut self.nodes[node.0 as usize].0
    }

    fn remove(&mut self, at: NodeId, node: NodeId) {
        let map = self.overlay(at).map.clone();
        self.overlay(at).adopt(&map, &[node].into());
    }

    fn break_connection(&mut self, at: NodeId, peer: NodeId) {
        let (overlay, outbox) = &mut self.nodes[at.0 as usize];
        overlay.handle_unreachable(self.now, peer, outbox);
    }

    /// Sends an item, waits for it to cross two links, and returns its path.
    fn send(&mut self, from: NodeId, to: NodeId, lane: Lane, item: Item) -> Option<Path> {
        self.sent.clear();
        let (overlay, outbox) = &mut self.nodes[from.0 as usize];
        overlay.send(to, lane, item.clone(), 10, outbox);
        self.run(2);
        self.sent.iter().find(|routed| routed.item == item).map(|routed| routed.path)
    }

    fn ask(&mut self) -> Path {
        self.send(N0, N4, Lane::Normal, QUESTION).unwrap()
    }

    fn answer(&mut self) -> Path {
        self.send(N4, N0, Lane::Control, ANSWER).unwrap()
    }

    /// A packet crosses a link in one millisecond.
    fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            let (now, mut packets) = (self.now, Vec::new());
            for (overlay, outbox) in &mut self.nodes {
                let living = Vec::from_iter(overlay.map.neighbours_of(overlay.me));
                overlay.route(now, outbox);
                overlay.search(now, || living.clone(), outbox);
                outbox.flush(now, |to, lanes| {
                    let timestamps = overlay.relays.timestamps_for(now, to);
                    for lane in Lane::ALL {
                        packets.extend(lanes.take(lane).map(|it| (overlay.me, to, timestamps, it)));
                    }
                });
            }
            self.now = now + Duration::from_millis(1);
            for (from, to, timestamps, contents) in packets {
                self.sent.extend(contents.routed.clone());
                if !self.cuts.contains(&(from, to)) {
                    let (overlay, outbox) = &mut self.nodes[to.0 as usize];
                    overlay.relays.handle_timestamps(self.now, from, timestamps);
                    let receive = |routed| overlay.receive(self.now, from, routed, outbox);
                    self.delivered.extend(contents.routed.into_iter().filter_map(receive));
                }
            }
        }
    }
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
fn an_answer_returns_by_the_path_of_its_question_and_leaves_nothing_to_do() {
    let square = &mut Square::new();
    square.break_connection(N0, N1);
    assert_eq!(square.ask(), via(N3));
    assert_eq!(square.answer(), via(N3).reversed());
    assert_eq!(square.overlay(N0).next_deadline(), None);
}

/// A source counts all the time until a verdict comes as the time of its hop.
#[test]
fn neither_its_sender_nor_its_relay_holds_a_verdict() {
    let body = Body::Verdict { verdict: Verdict::Accepted, advice: Default::default() };
    let message = Message {
        from: PlaceId(4),
        to: PlaceId(0),
        sequence: Sequence(1),
        body,
        options: waypoint_place::Options,
    };
    let verdict = Item::Place { term: 1, message };
    let square = &mut Square::new();
    let path = square.ask();
    square.send(N4, N0, Lane::Control, verdict.clone());
    let arrived = square.delivered.pop().unwrap();
    assert_eq!((arrived.path, arrived.item), (path.reversed(), verdict));
}

#[test]
fn a_slow_destination_is_pinged_once_and_sent_nothing_again() {
    let square = &mut Square::new();
    square.ask();
    square.sent.clear();
    square.run(3000);
    assert_eq!(square.sent.len(), 4, "a ping and its pong each cross two links");
    assert_eq!(square.overlay(N0).rerouted, []);
}

#[test]
fn a_silent_link_to_or_from_a_relay_leads_to_the_other_relay_until_it_is_mended() {
    for cut in [(N0, N1), (N1, N4), (N4, N1), (N1, N0)] {
        let square = &mut Square::new();
        square.cuts.push(cut);
        assert_eq!(square.ask(), via(N1));
        square.run(85);
        assert_eq!(square.overlay(N0).rerouted, [N4]);
        assert_eq!(square.ask(), via(N3));
        square.cuts.clear();
        square.run(6000);
        square.ask();
        assert_eq!(square.ask(), via(N1));
    }
}

#[test]
fn an_answer_to_one_question_does_not_hide_the_loss_of_another() {
    let square = &mut Square::new();
    square.ask();
    square.ask();
    square.answer();
    square.cuts.push((N1, N0));
    square.run(90);
    assert_eq!(square.overlay(N0).rerouted, [N4]);
}

#[test]
fn a_slow_relay_is_passed_over_until_it_is_quick_again() {
    let square = &mut Square::new();
    for (relay, ms) in [(N1, 40), (N3, 2)] {
        square.overlay(N0).relays.note_round_trip(Moment(0), relay, Duration::from_millis(ms));
    }
    assert_eq!(square.ask(), via(N3));
    square.run(1000);
    assert_eq!([square.ask(), square.ask()], [via(N3), via(N1)]);
}

#[test]
fn broken_relays_are_given_up_at_once() {
    let square = &mut Square::new();
    square.cuts.extend([(N0, N1), (N0, N3)]);
    for relay in [N1, N3] {
        assert_eq!(square.ask(), via(relay));
        square.break_connection(N0, relay);
        assert_eq!(take(&mut square.overlay(N0).rerouted), [N4]);
    }
    assert_eq!(square.ask(), Path::direct(N0, N4));
}

#[test]
fn a_relay_tells_of_a_node_that_it_cannot_reach() {
    let square = &mut Square::new();
    square.ask();
    square.break_connection(N1, N4);
    square.run(1);
    let notice = square.delivered.pop().unwrap();
    assert_eq!((notice.path, notice.item), (Path::direct(N1, N0), Item::CannotReach(N4)));
}

#[test]
fn a_lost_large_item_leads_to_a_detour_though_small_questions_are_being_answered() {
    let square = &mut Square::new();
    square.cuts.push((N0, N4));
    square.send(N0, N4, Lane::Bulk, QUESTION);
    square.overlay(N0).suspect(N4);
    square.ask();
    square.answer();
    square.run(Settings::default().dead_after.as_millis() as u64 + 100);
    assert!(square.send(N0, N4, Lane::Bulk, QUESTION).is_some_and(|path| path.is_detour));
}

#[test]
fn a_check_finds_a_detour_although_no_question_was_asked() {
    let square = &mut Square::new();
    square.cuts.extend([(N0, N1), (N0, N3), (N0, N4)]);
    let now = square.now;
    square.overlay(N0).check_path(now, N4);
    square.run(Settings::default().dead_after.as_millis() as u64 + 100);
    assert!(square.send(N0, N4, Lane::Normal, ANSWER).is_some_and(|path| path.is_detour));
}

#[test]
fn checks_of_a_sound_path_are_few_and_small() {
    let square = &mut Square::new();
    for _ in 0..12 {
        let now = square.now;
        square.overlay(N0).check_path(now, N4);
        square.run(1000);
    }
    let pings = square.sent.iter().filter_map(|routed| match &routed.item {
        Item::PathPing { padding, .. } if routed.path.to == N4 => Some(padding.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(pings), [0; 6], "three pings, each on two links");
}

fn square_with_a_detour() -> (Square, Path) {
    let mut square = Square::new();
    square.cuts.extend([(N0, N1), (N0, N3), (N0, N4)]);
    square.ask();
    square.run(Settings::default().dead_after.as_millis() as u64 + 100);
    let detour = square.ask();
    assert!(detour.is_detour);
    (square, detour)
}

#[test]
fn a_detour_carries_large_items_both_ways_until_the_usual_path_is_mended() {
    let (mut square, detour) = square_with_a_detour();
    assert_eq!(square.send(N0, N4, Lane::Bulk, QUESTION), Some(detour));
    assert_eq!(square.send(N4, N0, Lane::Bulk, ANSWER), Some(detour.reversed()));
    square.cuts.clear();
    square.run(4000);
    square.ask();
    square.run(10);
    assert!(!square.ask().is_detour);
}

#[test]
fn a_detour_through_a_node_is_left_as_soon_as_that_is_removed() {
    let (mut square, detour) = square_with_a_detour();
    square.remove(N0, detour.relay().unwrap());
    square.remove(N4, detour.relay().unwrap());
    assert!(!square.ask().is_detour && !square.answer().is_detour);
}

/// Whether n2 delivers or forwards the item, when it comes in a packet from n1 and n8 is removed.
fn is_followed(from: u32, via: [Option<u32>; 2], to: u32, item: Item) -> bool {
    let path = Path::direct(NodeId(from), NodeId(to)).via(via.map(|node| node.map(NodeId)));
    let mut square = Square::new();
    square.remove(NodeId(2), NodeId(8));
    let (overlay, outbox) = &mut square.nodes[2];
    let routed = Routed { path, map_version: 1, item };
    let mut is_followed = overlay.receive(Moment(0), N1, routed, outbox).is_some();
    outbox.flush(Moment(0), |_, _| is_followed = true);
    is_followed
}

#[test]
fn a_path_is_followed_only_from_the_node_before_this_one() {
    assert!(is_followed(1, [Some(2), None], 3, QUESTION));
    assert!(is_followed(0, [Some(1), Some(2)], 3, QUESTION));
    assert!(is_followed(3, [Some(0), Some(1)], 2, QUESTION));
    for (from, via, to) in [(2, 1, 3), (1, 3, 2), (0, 2, 3), (0, 1, 3)] {
        assert!(!is_followed(from, [Some(via), None], to, QUESTION));
    }
}

#[test]
fn a_circular_path_is_not_followed() {
    assert!(!is_followed(1, [Some(2), None], 1, QUESTION));
    assert!(!is_followed(1, [Some(2), Some(3)], 2, QUESTION));
}

#[test]
fn nothing_is_taken_from_a_removed_or_unknown_node_or_forwarded_to_one() {
    for stranger in [8, u32::MAX] {
        assert!(!is_followed(stranger, [Some(1), None], 2, QUESTION));
        assert!(!is_followed(0, [Some(stranger), Some(1)], 2, QUESTION));
        assert!(!is_followed(1, [Some(2), None], stranger, QUESTION));
        assert!(!is_followed(1, [Some(2), Some(stranger)], 3, QUESTION));
    }
}

#[test]
fn an_item_that_needs_an_envelope_is_not_taken_from_a_relay() {
    assert!(!is_followed(0, [Some(1), None], 2, Item::Removed));
}

#[test]
fn a_busy_pair_whose_own_link_is_cut_uses_the_relay_that_answers() {
    let mut square = Square::new();
    square.overlay(N0).settings.relayed_bytes_per_second_max = 0;
    square.cuts.push((N0, N4));
    assert_eq!(square.ask(), Path::direct(N0, N4));
    square.overlay(N0).suspect(N4);
    square.run(100);
    assert!(square.ask().relay().is_some());
}

#[test]
fn clocks_return_along_the_path_by_which_they_were_asked_for() {
    use waypoint_place::{Clocks, Options, Timestamp};
    let item = |body| {
        let (from, to, sequence) = (PlaceId(0), PlaceId(4), Sequence(1));
        Item::Place { term: 1, message: Message { from, to, sequence, body, options: Options } }
    };
    let (mut square, asked_at) = (Square::new(), Timestamp(1));
    square.overlay(N0).settings.relayed_bytes_per_second_max = 0;
    let there = square.send(N4, N0, Lane::Control, item(Body::WantClocks { asked_at }));
    let clocks = Clocks { steady: asked_at, time_of_day: asked_at };
    let back = square.send(N0, N4, Lane::Control, item(Body::Clocks { asked_at, clocks }));
    assert_eq!(back.unwrap(), there.unwrap().reversed());
}

#[test]
fn a_bulk_lane_whose_bytes_still_arrive_gets_no_detour() {
    for is_arriving in [false, true] {
        let mut square = Square::new();
        square.cuts.push((N0, N4));
        square.send(N0, N4, Lane::Bulk, QUESTION);
        square.overlay(N0).suspect(N4);
        square.run(100);
        if is_arriving {
            let now = square.now;
            square.overlay(N0).note_bulk_arriving(now, N4);
        }
        square.run(1000);
        assert_eq!(square.ask().is_detour, !is_arriving);
    }
}

/// Whether the two are neighbours, or share a row or a column.
fn is_in_use_anyway(square: &Square, (a, b): (NodeId, NodeId)) -> bool {
    let overlay = &square.nodes[0].0;
    overlay.map.neighbours_of(a).contains(&b) || overlay.relays.grid.relays(a, b).is_none()
}

fn cut_off_from_strangers(square: &mut Square, node: NodeId) {
    let map = square.overlay(node).map.clone();
    let strangers = map.node_ids().filter(|it| !map.neighbours_of(node).contains(it));
    square.cuts.extend(strangers.flat_map(|it| [(node, it), (it, node)]));
}

/// To n0, that looks just like an overloaded cluster.
#[test]
fn searches_for_a_whole_large_cluster_open_few_connections() {
    let square = &mut Square::of(100);
    square.cuts.extend((0..100).map(|it| (NodeId(it), N0)));
    (1..100).for_each(|it| square.overlay(N0).suspect(NodeId(it)));
    square.run(2000);
    let links = square.sent.iter().flat_map(|it| it.path.nodes().zip(it.path.nodes().skip(1)));
    let mut links = BTreeSet::from_iter(links);
    links.retain(|link| !is_in_use_anyway(square, *link));
    assert!(links.len() <= 32, "{} connections were opened", links.len());
}

#[test]
fn a_large_cluster_finds_detours_to_all_its_nodes_at_once_from_and_to_one_that_is_half_cut_off() {
    let square = &mut Square::of(64);
    let (bad, others) = (NodeId(20), (32..64).map(NodeId));
    cut_off_from_strangers(square, bad);
    let pairs = Vec::from_iter(others.flat_map(|it| [(bad, it), (it, bad)]));
    pairs.iter().for_each(|(from, to)| square.overlay(*from).suspect(*to));
    square.run(Settings::default().dead_after.as_millis() as u64 + 50);
    for (from, to) in pairs {
        square.delivered.clear();
        square.send(from, to, Lane::Normal, QUESTION);
        square.run(1);
        assert!(square.delivered.iter().any(|it| it.item == QUESTION), "{from} to {to}");
    }
}

#[test]
fn a_large_cluster_finds_a_detour_between_two_nodes_that_are_half_cut_off() {
    let square = &mut Square::of(64);
    let (from, to) = (NodeId(20), NodeId(43));
    [from, to].into_iter().for_each(|node| cut_off_from_strangers(square, node));
    square.overlay(from).suspect(to);
    square.run(1000);
    assert!(square.send(from, to, Lane::Bulk, QUESTION).is_some_and(|path| path.is_detour));
}
