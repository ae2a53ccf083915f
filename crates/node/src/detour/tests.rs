//! Which paths are followed. What detours achieve and cost is tested in the simulator.

use waypoint_place::PlaceId;

use super::*;

const REMOVED: NodeId = NodeId(9);

fn path(nodes: &[u32]) -> Path {
    nodes.iter().copied().map(NodeId).collect()
}

/// At node 2, in a packet from node 1.
fn position(nodes: &[u32]) -> Option<usize> {
    position_on(&path(nodes), NodeId(1), NodeId(2), |node| node != REMOVED)
}

#[test]
fn a_path_is_followed_only_from_the_node_before_this_one() {
    assert_eq!(position(&[1, 2, 3]), Some(1));
    assert_eq!(position(&[0, 1, 2, 3]), Some(2));
    assert_eq!(position(&[3, 0, 1, 2]), Some(3));
    for nodes in [&[2, 1, 3][..], &[1, 3, 2], &[0, 2, 3], &[0, 1, 3]] {
        assert_eq!(position(nodes), None, "{nodes:?}");
    }
}

#[test]
fn a_path_that_is_too_short_or_too_long_or_circular_is_not_followed() {
    for nodes in [&[][..], &[2], &[1, 2], &[1, 2, 3, 4, 5], &[1, 2, 1], &[1, 2, 3, 2]] {
        assert_eq!(position(nodes), None, "{nodes:?}");
    }
}

#[test]
fn nothing_is_taken_from_a_removed_node_or_passed_on_to_one() {
    for nodes in [&[9, 1, 2][..], &[0, 9, 1, 2], &[1, 2, 9], &[1, 2, 9, 3]] {
        assert_eq!(position(nodes), None, "{nodes:?}");
    }
}

#[test]
fn a_detour_through_a_node_is_left_as_soon_as_that_is_removed() {
    let mut detours = Detours::default();
    detours.paths.extend([(NodeId(3), path(&[0, 9, 3])), (NodeId(4), path(&[0, 1, 4]))]);
    detours.ways_back.insert(NodeId(5), path(&[0, 1, 9, 5]));
    let are_diverted = |detours: &mut Detours| {
        let answer = Item::Leader { place: PlaceId(0), term: 1, leader: None, is_redirect: false };
        [3, 4, 5].map(|to| detours.divert(NodeId(to), Lane::Control, 1, answer.clone()).is_none())
    };
    assert_eq!(are_diverted(&mut detours), [true, true, true]);
    detours.handle_removal(REMOVED);
    assert_eq!(are_diverted(&mut detours), [false, true, false]);
}
