use waypoint_map::{Configuration, NodeId, Position};

use super::group::{Group, PLACE};
use crate::halt::Halt;
use crate::packet::Item;
use crate::provenance::{ANY_POSITION, Reach};
use crate::replica::Input;

/// Every replica holds the entries up to 1.2.
fn group_with_a_write() -> Group {
    let mut group = Group::led_by_first();
    group.write(0);
    group.run_for(2000);
    group
}

fn restart(group: &mut Group, nodes: &[u32]) {
    nodes.iter().for_each(|node| group.start(*node));
    group.run_for(3000);
}

fn halts(group: &mut Group) -> [Option<Halt>; 3] {
    [0, 1, 2].map(|node| group.update(node, |replica, _| replica.halt()))
}

fn applied(group: &mut Group) -> [u64; 3] {
    [0, 1, 2].map(|node| group.update(node, |replica, _| replica.applied().0))
}

/// Gives the node the disk that it would have had just after it came to the group as a newcomer.
fn restore_a_newcomers_disk(group: &mut Group, node: u32, lost: Option<Position>) {
    group.empty(node, lost);
    let stored = group.disk(node).groups.entry(PLACE.into()).or_default();
    stored.provenance.lost = Some(Position::default());
}

#[test]
fn a_voter_with_its_disk_from_when_it_was_new_does_not_say_that_a_loss_was_accepted() {
    let mut group = group_with_a_write();
    restore_a_newcomers_disk(&mut group, 1, None);
    group.drop_if(|_, _, item| {
        assert!(!matches!(item, Item::Question { has_accepted_loss: true, .. }));
        false
    });
    restart(&mut group, &[1]);
    assert_eq!((halts(&mut group), applied(&mut group)), ([None; 3], [2; 3]));
}

#[test]
fn a_replica_that_recovers_from_a_loss_before_the_first_election_is_blank_no_more() {
    let mut group = Group::new();
    group.drop_if(|_, _, item| matches!(item, Item::Raft { .. }));
    group.empty(1, Some(ANY_POSITION));
    restart(&mut group, &[0, 1, 2]);
    let stored = &group.disk(1).groups[&PLACE.into()];
    assert!(stored.provenance.lost.is_none() && *stored != Default::default());
}

#[test]
fn a_disk_from_when_a_voter_was_new_does_not_hide_a_loss() {
    let mut group = group_with_a_write();
    group.empty(0, Some(ANY_POSITION));
    restore_a_newcomers_disk(&mut group, 1, Some(ANY_POSITION));
    restart(&mut group, &[0, 1, 2]);
    assert_eq!(halts(&mut group), [Some(Halt::MayBeBehind); 3]);
    group.give(1, Input::AcceptLoss);
    group.run_for(3000);
    assert_eq!(halts(&mut group), [None; 3]);
}

#[test]
fn a_disk_from_when_a_voter_was_new_does_not_hide_a_loss_even_without_watermarks() {
    let mut group = group_with_a_write();
    group.empty(0, None);
    restore_a_newcomers_disk(&mut group, 1, None);
    restart(&mut group, &[0, 1, 2]);
    assert_eq!(halts(&mut group), [Some(Halt::MayBeBehind); 3], "the loss went unnoticed");
}

/// Node 3 was given node 2's slot while it was down, and first hears of that after a move from it was cancelled.
#[test]
fn a_newcomer_that_hears_late_of_its_slot_is_no_second_bad_disk() {
    for (unfilled, halt) in [(Some(NodeId(3)), None), (None, Some(Halt::MayBeBehind))] {
        let mut group = group_with_a_write();
        let replicas = [0, 1, 3].map(NodeId).to_vec();
        let configuration = Configuration { epoch: 9, replicas, arrival: None };
        (0..3).for_each(|node| group.adopt_with_unfilled(node, &configuration, unfilled));
        group.empty(0, Some(ANY_POSITION));
        group.adopt_with_unfilled(3, &configuration, unfilled);
        restart(&mut group, &[0]);
        assert_eq!([0, 3].map(|node| group.update(node, |it, _| it.halt())), [halt; 2]);
        assert!(halt.is_some() || group.confirms_a_write());
    }
}

#[test]
fn two_empty_disks_halt_the_group_until_the_loss_is_accepted_even_without_watermarks() {
    for lost in [Some(ANY_POSITION), None] {
        let mut group = group_with_a_write();
        [0, 1].into_iter().for_each(|node| _ = group.empty(node, lost));
        for _ in 0..2 {
            restart(&mut group, &[0, 1, 2]);
            assert_eq!(halts(&mut group), [Some(Halt::MayBeBehind); 3]);
        }
        group.give(0, Input::AcceptLoss);
        group.run_for(3000);
        assert_eq!((halts(&mut group), applied(&mut group)), ([None; 3], [3; 3]));
    }
}

#[test]
fn two_empty_disks_are_refilled_if_a_watermark_shows_that_the_third_has_everything() {
    for (index, halt) in [(2, None), (3, Some(Halt::MayBeBehind))] {
        let mut group = group_with_a_write();
        [0, 1]
            .into_iter()
            .for_each(|node| _ = group.empty(node, Some(Position { term: 1, index })));
        restart(&mut group, &[0, 1, 2]);
        assert_eq!(halts(&mut group), [halt; 3]);
    }
}

#[test]
fn three_empty_disks_found_no_group_and_it_goes_on_when_the_real_disks_are_back() {
    let mut group = group_with_a_write();
    let disks = [0, 1, 2].map(|node| group.empty(node, Some(ANY_POSITION)));
    restart(&mut group, &[0, 1, 2]);
    assert_eq!(halts(&mut group), [Some(Halt::NoCopy); 3]);
    for (node, disk) in (0..).zip(disks) {
        *group.disk(node) = disk;
        restart(&mut group, &[node]);
    }
    assert_eq!(halts(&mut group), [None; 3]);
    assert!(group.disk(0).groups[&PLACE.into()].last_position().index > 2);
}

#[test]
fn a_second_history_stops_serving_when_it_meets_the_first_and_does_not_overwrite_it() {
    let mut group = group_with_a_write();
    let [real, ..] = [0, 1, 2].map(|node| group.empty(node, None));
    restart(&mut group, &[0, 1, 2]);
    for _ in 0..3 {
        (0..3).for_each(|node| group.write(node));
        group.run_for(1000);
    }
    // The others have time to exclude it.
    group.kill(0);
    group.run_for(5000);
    *group.disk(0) = real.clone();
    restart(&mut group, &[0]);
    assert_eq!(halts(&mut group), [Some(Halt::TwoHistories); 3]);
    let id = PLACE.into();
    assert_eq!(group.disk(0).groups[&id].last_position(), real.groups[&id].last_position());
}

/// Each answers a peer before it has had an answer itself.
#[test]
fn machines_that_are_installed_afresh_one_after_another_halt_nothing() {
    let mut group = group_with_a_write();
    for node in [0, 1, 2] {
        group.empty(node, Some(ANY_POSITION));
        group.drop_if(move |_, to, item| to == node && matches!(item, Item::Answer { .. }));
        restart(&mut group, &[0, 1, 2]);
        group.drop_if(|_, _, _| false);
        group.run_for(5000);
        restart(&mut group, &[0, 1, 2]);
        assert_eq!(halts(&mut group), [None; 3]);
        assert!(group.confirms_a_write());
    }
}

/// They answer each other while the third is down. The operator must not be told that no copy is left.
#[test]
fn two_machines_that_are_installed_afresh_leave_the_third_copy_to_go_on_from() {
    for reach in [Reach::Committed, Reach::HeldByAll] {
        let mut group = group_with_a_write();
        group.kill(2);
        group.disk(2).groups.get_mut(&PLACE.into()).unwrap().provenance.history.reach = reach;
        [0, 1].into_iter().for_each(|node| _ = group.empty(node, Some(ANY_POSITION)));
        restart(&mut group, &[0, 1]);
        restart(&mut group, &[2]);
        assert_eq!(halts(&mut group), [Some(Halt::MayBeBehind); 3]);
        group.give(0, Input::AcceptLoss);
        group.run_for(3000);
        assert_eq!((halts(&mut group), applied(&mut group)), ([None; 3], [3; 3]));
    }
}
