use expect_test::expect;
use waypoint_map::{Arrival, Barrier, Configuration, NodeId, Stage};

use super::group::Group;
use crate::packet::{Item, Notice};

const HELD_BY_THE_NEWCOMER: Option<Barrier> = Some(Barrier { is_at_newcomer: true });

/// The three configurations in which node 2's replica moves to node 3.
fn stages() -> [Configuration; 3] {
    let arrival = Some(Arrival { node: NodeId(3), from: Some(NodeId(2)), stage: Stage::Learning });
    let learning = Configuration { epoch: 1, replicas: (0..3).map(NodeId).collect(), arrival };
    let (joint, last) =
        (learning.at_stage(2, Stage::Joint), learning.at_stage(3, Stage::Recovering));
    [learning, joint, last]
}

/// A group that has gone through these configurations without a fault, with an empty transcript.
fn group_after(configurations: &[Configuration]) -> Group {
    let mut group = Group::led_by_first();
    for configuration in configurations {
        (0..4).for_each(|node| group.adopt(node, configuration));
        group.run_for(1000);
    }
    group.skip();
    group
}

fn barrier_at_leader(group: &mut Group) -> Option<Barrier> {
    group.update(0, |replica, _| replica.barrier())
}

#[test]
fn a_learner_is_filled_by_a_snapshot_while_the_three_voters_go_on() {
    let ([learning, ..], mut group) = (stages(), Group::led_by_first());
    (0..4).for_each(|node| group.adopt(node, &learning));
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n0 enters epoch 1
        4000 ms: n1 enters epoch 1
        4000 ms: n2 enters epoch 1
        4000 ms: n3 enters epoch 1
        4000 ms: n0 -> n1: append [] after 1.1, commit 1
        4000 ms: n0 -> n2: append [] after 1.1, commit 1
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4000 ms: n0 -> n3: append [1.2] after 1.1, commit 1
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 1
        4000 ms: n1 -> n0: heard
        4000 ms: n1 syncs [1.2]
        4000 ms: n1 -> n0: has 1
        4000 ms: n1 -> n0: has 2
        4000 ms: n2 -> n0: heard
        4000 ms: n2 syncs [1.2]
        4000 ms: n2 -> n0: has 1
        4000 ms: n2 -> n0: has 2
        4000 ms: n3 -> n0: recovery question
        4000 ms: n3 -> n1: recovery question
        4000 ms: n3 -> n2: recovery question
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 2
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 2
        4000 ms: n0 -> n3: term 1, log ends at 1.2
        4000 ms: n1 -> n0: has 2
        4000 ms: n1 -> n0: has 2
        4000 ms: n1 -> n3: term 1, log ends at 1.2
        4000 ms: n2 -> n0: has 2
        4000 ms: n2 -> n0: has 2
        4000 ms: n2 -> n3: term 1, log ends at 1.2
        4000 ms: n3 syncs term 1, vote for n3
    "#]]);
    assert_eq!(barrier_at_leader(&mut group), Some(Barrier { is_at_newcomer: false }));
    group.run_for(100);
    group.expect(expect![[r#"
        4100 ms: n0 -> n1: heartbeat, commit 2
        4100 ms: n0 -> n3: heartbeat, commit 0
        4100 ms: n1 -> n0: heard
        4100 ms: n3 -> n0: heard
        4100 ms: n0 -> n3: append [1.2] after 1.1, commit 2
        4100 ms: n3 -> n0: lacks 1
        4100 ms: n0 -> n3: snapshot at 1.2, page 0
        4100 ms: n3 -> n0: has 1 pages
        4100 ms: n3 has recovered
        4100 ms: n3 syncs a checkpoint at 1.2
        4100 ms: n3 -> n0: has 2
        4100 ms: n0 -> n3: append [] after 1.2, commit 2
        4100 ms: n0 -> n3: append [] after 1.2, commit 2
        4100 ms: n3 -> n0: has 2
        4100 ms: n3 -> n0: has 2
    "#]]);
    assert_eq!(barrier_at_leader(&mut group), HELD_BY_THE_NEWCOMER);
}

#[test]
fn a_learner_does_not_help_to_commit_and_never_campaigns() {
    let mut group = group_after(&stages()[..1]);
    [1, 2].into_iter().for_each(|node| group.kill(node));
    group.write(0);
    group.run_for(2000);
    group.expect(expect![[r#"
        5000 ms: n0 syncs [1.3]
        5000 ms: n0 -> n1: append [1.3] after 1.2, commit 2 (lost)
        5000 ms: n0 -> n3: append [1.3] after 1.2, commit 2
        5000 ms: n0 -> n2: append [1.3] after 1.2, commit 2 (lost)
        5000 ms: n3 syncs [1.3]
        5000 ms: n3 -> n0: has 3
        5675 ms: n0 steps down
    "#]]);
}

/// Nodes 0 and 2 are a majority of the old voters only.
#[test]
fn a_joint_configuration_commits_only_with_a_majority_of_both_sets() {
    let mut group = group_after(&stages()[..2]);
    assert_eq!(barrier_at_leader(&mut group), HELD_BY_THE_NEWCOMER);
    group.kill(1);
    group.stall_disk(3, true);
    group.write(0);
    group.run_for(0);
    group.expect(expect![[r#"
        6000 ms: n0 syncs [1.4]
        6000 ms: n0 -> n1: append [1.4] after 1.3, commit 3 (lost)
        6000 ms: n0 -> n3: append [1.4] after 1.3, commit 3
        6000 ms: n0 -> n2: append [1.4] after 1.3, commit 3
        6000 ms: n2 syncs [1.4]
        6000 ms: n2 -> n0: has 4
    "#]]);
    group.stall_disk(3, false);
    group.run_for(0);
    group.expect(expect![[r#"
        6000 ms: n3 syncs [1.4]
        6000 ms: n3 -> n0: has 4
        6000 ms: n0 confirms write 1
    "#]]);
}

/// Only the newcomer has the leader's last entry, so it would vote for no other candidate.
#[test]
fn the_newcomer_can_be_elected_in_a_joint_configuration() {
    let mut group = group_after(&stages()[..2]);
    [1, 2].into_iter().for_each(|node| group.cut(0, node));
    group.write(0);
    group.run_for(0);
    group.kill(0);
    group.skip();
    group.run_for(0);
    group.expect(expect![[r#"
        6000 ms: n3 -> n0: wants pre-vote in term 2, log ends at 1.4 (lost)
        6000 ms: n3 -> n1: wants pre-vote in term 2, log ends at 1.4
        6000 ms: n3 -> n2: wants pre-vote in term 2, log ends at 1.4
        6000 ms: n1 -> n3: grants pre-vote
        6000 ms: n2 -> n3: grants pre-vote
        6000 ms: n3 syncs term 2, vote for n3
        6000 ms: n3 -> n0: wants vote in term 2, log ends at 1.4 (lost)
        6000 ms: n3 -> n1: wants vote in term 2, log ends at 1.4
        6000 ms: n3 -> n2: wants vote in term 2, log ends at 1.4
        6000 ms: n1 syncs term 2, vote for n3
        6000 ms: n1 -> n3: grants vote
        6000 ms: n2 syncs term 2, vote for n3
        6000 ms: n2 -> n3: grants vote
        6000 ms: n3 syncs [2.5]
        6000 ms: n3 -> n1: append [2.5] after 1.4, commit 3
        6000 ms: n3 -> n0: append [2.5] after 1.4, commit 3 (lost)
        6000 ms: n3 -> n2: append [2.5] after 1.4, commit 3
        6000 ms: n1 -> n3: lacks 4
        6000 ms: n2 -> n3: lacks 4
        6000 ms: n3 -> n1: append [1.4 2.5] after 1.3, commit 3
        6000 ms: n3 -> n2: append [1.4 2.5] after 1.3, commit 3
        6000 ms: n1 syncs [1.4 2.5]
        6000 ms: n1 -> n3: has 5
        6000 ms: n2 syncs [1.4 2.5]
        6000 ms: n2 -> n3: has 5
        6000 ms: n3 leads term 2
        6000 ms: n3 -> n1: append [] after 2.5, commit 3
        6000 ms: n3 -> n1: append [] after 2.5, commit 5
        6000 ms: n3 -> n2: append [] after 2.5, commit 5
        6000 ms: n3 syncs [2.6]
        6000 ms: n3 -> n1: append [2.6] after 2.5, commit 5
        6000 ms: n3 -> n2: append [2.6] after 2.5, commit 5
        6000 ms: n1 syncs [2.6]
        6000 ms: n1 -> n3: has 5
        6000 ms: n1 -> n3: has 5
        6000 ms: n1 -> n3: has 6
        6000 ms: n2 syncs [2.6]
        6000 ms: n2 -> n3: has 5
        6000 ms: n2 -> n3: has 6
    "#]]);
}

#[test]
fn messages_from_another_epoch_are_ignored_and_are_repeated_as_soon_as_the_epochs_agree() {
    let ([_, joint, _], mut group) = (stages(), group_after(&stages()[..1]));
    group.adopt(0, &joint);
    group.run_for(0);
    group.expect(expect![[r#"
        5000 ms: n0 enters epoch 2
        5000 ms: n0 -> n1: append [] after 1.2, commit 2
        5000 ms: n0 -> n3: append [] after 1.2, commit 2
        5000 ms: n0 -> n2: append [] after 1.2, commit 2
        5000 ms: n0 syncs [1.3]
        5000 ms: n0 -> n1: append [1.3] after 1.2, commit 2
        5000 ms: n0 -> n3: append [1.3] after 1.2, commit 2
        5000 ms: n0 -> n2: append [1.3] after 1.2, commit 2
    "#]]);
    assert_eq!(barrier_at_leader(&mut group), None);
    group.adopt(1, &joint);
    group.run_for(0);
    group.expect(expect![[r#"
        5000 ms: n1 enters epoch 2
        5000 ms: n1 -> n0: heard
        5000 ms: n0 -> n1: append [1.3] after 1.2, commit 2
        5000 ms: n1 syncs [1.3]
        5000 ms: n1 -> n0: has 3
    "#]]);
    assert_eq!(barrier_at_leader(&mut group), Some(Barrier { is_at_newcomer: false }));
}

/// The write is on nodes 0 and 2 only when node 2 dies. The first barrier puts it on node 1 as well.
#[test]
fn a_dead_replica_is_replaced_by_the_other_two_and_the_newcomer_is_filled_last() {
    let ([learning, joint, last], mut group) = (stages(), Group::led_by_first());
    group.cut(0, 1);
    group.write(0);
    group.run_for(0);
    group.kill(2);
    group.skip();
    [0, 1, 3].into_iter().for_each(|node| group.adopt(node, &learning));
    group.run_for(0);
    assert_eq!(barrier_at_leader(&mut group), None);
    group.skip();
    group.heal();
    group.run_for(100);
    group.expect(expect![[r#"
        4100 ms: n0 -> n1: heartbeat, commit 0
        4100 ms: n0 -> n3: heartbeat, commit 0
        4100 ms: n1 -> n0: heard
        4100 ms: n0 -> n1: append [1.3] after 1.2, commit 2
        4100 ms: n1 -> n0: lacks 2
        4100 ms: n0 -> n1: append [1.2 1.3] after 1.1, commit 2
        4100 ms: n1 syncs [1.2 1.3]
        4100 ms: n1 -> n0: has 3
    "#]]);
    for configuration in [joint, last] {
        assert_eq!(barrier_at_leader(&mut group), Some(Barrier { is_at_newcomer: false }));
        [0, 1, 3].into_iter().for_each(|node| group.adopt(node, &configuration));
        group.run_for(0);
    }
    group.skip();
    group.run_for(100);
    group.expect(expect![[r#"
        4200 ms: n0 -> n3: heartbeat, commit 0
        4200 ms: n3 -> n0: heard
        4200 ms: n0 -> n3: append [] after 1.4, commit 4
        4200 ms: n3 -> n0: lacks 4
        4200 ms: n0 -> n3: snapshot at 1.4, page 0
        4200 ms: n3 -> n0: has 1 pages
        4200 ms: n3 has recovered
        4200 ms: n3 syncs a checkpoint at 1.4
        4200 ms: n3 -> n0: has 4
        4200 ms: n0 -> n3: append [] after 1.4, commit 4
        4200 ms: n0 -> n3: append [] after 1.4, commit 4
        4200 ms: n3 -> n0: has 4
        4200 ms: n3 -> n0: has 4
    "#]]);
}

#[test]
fn a_restarted_voter_waits_for_the_learner_but_need_not_catch_up_with_it() {
    let mut group = group_after(&stages()[..1]);
    group.cut(1, 3);
    group.start(1);
    group.run_for(0);
    group.expect(expect![[r#"
        5000 ms: n0 -> n1: heartbeat, commit 0
        5000 ms: n1 -> n0: recovery question
        5000 ms: n1 -> n2: recovery question
        5000 ms: n2 -> n1: term 1, log ends at 1.2
        5000 ms: n0 -> n1: term 1, log ends at 1.2
    "#]]);
    group.heal();
    group.run_for(0);
    group.expect(expect![[r#"
        5000 ms: n1 -> n3: recovery question
        5000 ms: n3 -> n1: term 1, log ends at 0.0
        5000 ms: n1 has recovered
    "#]]);
}

/// Node 0 is elected, but cannot fill the newcomer. Node 2 can, and needs the votes of both. The newcomer
/// misses the first notices, and node 0 must not be elected again meanwhile.
#[test]
fn a_leader_that_has_committed_nothing_makes_way_although_its_vote_is_needed() {
    let mut group = group_after(&stages()[..2]);
    group.update(0, |replica, _| replica.transfer_leadership(NodeId(1)));
    group.run_for(1000);
    let mut notices = 0;
    group.drop_if(move |from, to, item| match item {
        Item::Notice { notice: Notice::Resigned { .. }, .. } if to == 3 => {
            notices += 1;
            notices <= 3
        }
        _ => (from, to) == (0, 3) && item.is_append(),
    });
    group.kill(1);
    group.run_for(1000);
    assert!(group.update(0, |it, _| it.raft.is_leader() && it.tenure.is_none()));
    group.run_for(7000);
    assert!(group.confirms_a_write());
}

/// Only node 2 reaches the newcomer, and the leadership can get there only by way of node 1.
#[test]
fn a_newcomer_is_filled_although_the_leader_misses_the_only_replica_that_reaches_it() {
    let mut group = group_after(&stages()[..1]);
    [(0, 2), (0, 3), (1, 3)].into_iter().for_each(|(a, b)| group.cut(a, b));
    assert!(group.confirms_a_write());
    let written = group.update(0, |it, _| it.raft.last_index());
    group.run_for(9000);
    assert!(group.update(3, |it, _| it.raft.last_index()) >= written);
}
