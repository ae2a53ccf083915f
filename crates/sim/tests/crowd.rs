//! A large cluster costs each node, and each hop, what a small one does.

use waypoint_sim::{Cost, Crowd};

fn assert_no_dearer(what: &str, large: Cost, small: Cost) {
    // In a small cluster more of a node's messages happen to share a packet.
    let is_alike = large.items <= 1.05 * small.items && large.packets <= 1.1 * small.packets;
    assert!(is_alike, "{what}: {large:?} against {small:?}");
}

#[test]
fn a_thousand_nodes_send_no_more_each_than_sixteen() {
    let measure = |nodes| Crowd { nodes, agents_per_node: 1 }.measure().unwrap();
    let (small, large) = (measure(16), measure(1000));
    assert_no_dearer("a hop", large.per_hop, small.per_hop);
    assert_no_dearer("idle at first", large.fresh, small.fresh);
    assert_no_dearer("idle afterwards", large.afterwards, small.fresh);
    assert!(large.afterwards.busiest_packets < 3.0, "one node is a hot spot: {large:?}");
}
