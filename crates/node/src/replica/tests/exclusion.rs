use expect_test::expect;
use waypoint_map::NodeId;

use super::group::Group;

/// Node 2 is dead, and the others have excluded it.
fn without_the_third() -> Group {
    let mut group = Group::led_by_first();
    group.kill(2);
    group.run_for(2000);
    group.skip();
    group
}

#[test]
fn two_replicas_exclude_a_dead_third_and_readmit_it_when_it_returns() {
    let mut group = Group::led_by_first();
    group.kill(2);
    group.run_for(5000);
    group.expect(expect![[r#"
        4000 ms: n0 -> n2: append [] after 1.1, commit 1 (lost)
        5500 ms: n0 -> n1: exclude n2?
        5500 ms: n1 syncs that it listens only to n0
        5500 ms: n1 -> n0: pledge, log ends at 1.1
        5500 ms: n1 -> n0: exclude n2?
        5500 ms: n0 syncs that it vouches for n1
        5500 ms: n0 -> n1: pledge, log ends at 1.1
        5500 ms: n1 syncs that it vouches for n0
    "#]]);
    group.start(2);
    group.run_for(0);
    group.expect(expect![[r#"
        9000 ms: n0 -> n2: heartbeat, commit 0
        9000 ms: n0 -> n1: release me
        9000 ms: n1 syncs that it listens only to n0
        9000 ms: n1 -> n0: refusal
        9000 ms: n1 -> n0: release me
        9000 ms: n2 -> n0: recovery question
        9000 ms: n2 -> n1: recovery question
        9000 ms: n0 syncs that it listens to all
        9000 ms: n0 -> n1: refusal
        9000 ms: n0 -> n2: term 1, log ends at 1.1
        9000 ms: n1 syncs that it listens to all
        9000 ms: n1 -> n2: term 1, log ends at 1.1
        9000 ms: n2 has recovered
    "#]]);
}

#[test]
fn both_of_the_others_can_restart_beside_an_excluded_replica() {
    let mut group = without_the_third();
    [0, 1].into_iter().for_each(|node| group.start(node));
    group.run_for(1000);
    assert!(group.confirms_a_write());
}

#[test]
fn a_disk_from_before_the_exclusion_catches_up_from_the_one_other_replica() {
    let mut group = Group::led_by_first();
    let old_disk = group.disk(0).clone();
    group.kill(2);
    assert!(group.confirms_a_write());
    group.run_for(2000);
    *group.disk(0) = old_disk;
    group.start(0);
    group.run_for(2000);
    assert!(group.confirms_a_write());
    assert_eq!(group.update(0, |it, _| it.applied().0), group.update(1, |it, _| it.applied().0));
}

/// The last write is on the disks of nodes 0 and 2 only, and node 0 then goes back to a disk which says
/// that node 2 is excluded.
#[test]
fn a_disk_from_an_exclusion_that_has_ended_does_not_make_two_replicas_enough() {
    let mut group = without_the_third();
    let old_disk = group.disk(0).clone();
    group.start(2);
    group.run_for(1000);
    group.kill(1);
    assert!(group.confirms_a_write());
    group.kill(2);
    *group.disk(0) = old_disk;
    [0, 1].into_iter().for_each(|node| group.start(node));
    group.run_for(5000);
    assert!(!group.confirms_a_write());
}

/// Otherwise node 0 could commit with node 2, lose its disk, and recover from node 1 alone.
#[test]
fn an_excluded_replica_is_not_readmitted_while_the_one_that_vouches_is_down() {
    let mut group = Group::led_by_first();
    group.cut(0, 2);
    group.cut(1, 2);
    group.run_for(2000);
    group.kill(1);
    group.heal();
    group.run_for(5000);
    assert!(!group.confirms_a_write());
    group.start(1);
    group.run_for(2000);
    assert!(group.confirms_a_write());
}

#[test]
fn a_replica_can_restart_half_a_second_after_another_has_crashed() {
    let mut group = Group::led_by_first();
    group.crash(2);
    group.run_for(500);
    group.start(1);
    group.run_for(1000);
    assert!(group.confirms_a_write());
}

/// Node 0 misses node 1's consent. If node 2 recovered meanwhile, node 1 could seem safe to stop.
#[test]
fn a_replica_does_not_recover_before_it_has_been_readmitted() {
    let mut group = without_the_third();
    group.stall_disk(1, true);
    group.start(2);
    group.run_for(0);
    assert!(group.update(0, |it, _| it.allies().count() == 1 && it.questions.len() == 1));
    group.stall_disk(1, false);
    group.run_for(0);
    assert!(group.update(2, |it, _| it.recovery.is_done()));
    group.kill(1);
    assert!(group.confirms_a_write());
}

#[test]
fn one_broken_link_excludes_nobody() {
    let mut group = Group::led_by_first();
    group.cut(1, 2);
    group.run_for(5000);
    group.kill(1);
    assert!(group.confirms_a_write());
}

/// A third node may reach all three, and `status` must not then say that one of the two can be stopped.
#[test]
fn a_leader_reports_an_excluded_replica_as_behind_although_it_lacks_no_entry() {
    let mut group = Group::led_by_first();
    [0, 1].into_iter().for_each(|node| group.cut(node, 2));
    let behind = |group: &mut Group| group.update(0, |it, _| it.led_place().unwrap().far_behind);
    group.run_for(2000);
    assert_eq!(behind(&mut group), [NodeId(2)]);
    group.heal();
    group.run_for(1000);
    assert_eq!(behind(&mut group), []);
}
