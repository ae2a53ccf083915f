//! A large cluster costs each node, and each hop, what a small one does, plus the price of relays.

use waypoint_sim::{Cost, Costs, Crowd};

/// The offer and the verdict.
const FORWARDED_PER_HOP_MAX: f64 = 2.0;
/// At worst, one offer in six takes a check of its relay with it, which is answered in a packet of its own.
const CHECK_ITEMS_PER_HOP_MAX: f64 = 2.0 / 6.0;
const CHECK_PACKETS_PER_HOP_MAX: f64 = 1.0 / 6.0;

fn measure(nodes: u32, is_direct: bool) -> Costs {
    Crowd { nodes, agents_per_node: 1, is_direct }.measure().unwrap()
}

fn assert_no_dearer(what: &str, large: Cost, small: Cost) {
    // In a small cluster more of a node's messages happen to share a packet.
    let is_alike = large.items <= 1.05 * small.items && large.packets <= 1.1 * small.packets;
    assert!(is_alike, "{what}: {large:?} against {small:?}");
}

fn assert_idles_alike(large: Costs, small: Costs) {
    assert_no_dearer("idle at first", large.fresh, small.fresh);
    assert_no_dearer("idle afterwards", large.afterwards, small.fresh);
    assert!(large.afterwards.busiest_packets < 3.0, "one node is a hot spot: {large:?}");
}

#[test]
fn without_relays_a_thousand_nodes_send_no_more_each_than_sixteen() {
    let (small, large) = (measure(16, true), measure(1000, true));
    assert_no_dearer("a hop", large.per_hop, small.per_hop);
    assert_idles_alike(large, small);
}

#[test]
fn relays_add_a_bounded_amount_to_a_hop_and_nothing_to_an_idle_node() {
    let (small, large) = (measure(16, false), measure(1000, false));
    let Cost { items, packets, forwarded, .. } = large.per_hop;
    let is_bounded = forwarded <= FORWARDED_PER_HOP_MAX
        && items <= small.per_hop.items + CHECK_ITEMS_PER_HOP_MAX
        && packets <= small.per_hop.packets + FORWARDED_PER_HOP_MAX + CHECK_PACKETS_PER_HOP_MAX;
    assert!(is_bounded, "{:?} against {:?}", large.per_hop, small.per_hop);
    assert_idles_alike(large, small);
}
