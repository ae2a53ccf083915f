use expect_test::expect;
use waypoint_map::NodeId;

use super::group::Group;
use crate::packet::{Item, Notice};

#[test]
fn the_preferred_replica_wins_the_first_election_and_then_the_group_falls_silent() {
    let mut group = Group::new();
    (0..3).for_each(|node| group.start(node));
    group.run_for(4000);
    group.expect(expect![[r#"
        0 ms: n0 -> n1: recovery question
        0 ms: n0 -> n2: recovery question
        0 ms: n1 -> n0: recovery question
        0 ms: n1 -> n2: recovery question
        0 ms: n1 -> n0: term 0, log ends at 0.0
        0 ms: n2 -> n0: recovery question
        0 ms: n2 -> n1: recovery question
        0 ms: n2 -> n0: term 0, log ends at 0.0
        0 ms: n2 -> n1: term 0, log ends at 0.0
        0 ms: n0 has recovered
        0 ms: n0 -> n1: wants pre-vote in term 1, log ends at 0.0
        0 ms: n0 -> n2: wants pre-vote in term 1, log ends at 0.0
        0 ms: n0 -> n1: term 0, log ends at 0.0
        0 ms: n0 -> n2: term 0, log ends at 0.0
        0 ms: n1 has recovered
        0 ms: n1 -> n2: term 0, log ends at 0.0
        0 ms: n2 has recovered
        359 ms: n0 -> n1: wants pre-vote in term 1, log ends at 0.0
        359 ms: n0 -> n2: wants pre-vote in term 1, log ends at 0.0
        359 ms: n1 -> n0: grants pre-vote
        359 ms: n2 -> n0: grants pre-vote
        359 ms: n0 syncs term 1, vote for n0
        359 ms: n0 -> n1: wants vote in term 1, log ends at 0.0
        359 ms: n0 -> n2: wants vote in term 1, log ends at 0.0
        359 ms: n1 syncs term 1, vote for n0
        359 ms: n1 -> n0: grants vote
        359 ms: n2 syncs term 1, vote for n0
        359 ms: n2 -> n0: grants vote
        359 ms: n0 syncs [1.1]
        359 ms: n0 -> n1: append [1.1] after 0.0, commit 0
        359 ms: n0 -> n2: append [1.1] after 0.0, commit 0
        359 ms: n1 syncs [1.1]
        359 ms: n1 -> n0: has 1
        359 ms: n2 syncs [1.1]
        359 ms: n2 -> n0: has 1
        359 ms: n0 leads term 1
        359 ms: n0 -> n2: append [] after 1.1, commit 1
        359 ms: n2 -> n0: has 1
        859 ms: n0 -> n1: heartbeat, commit 1
        859 ms: n1 -> n0: heard
    "#]]);
}

#[test]
fn when_the_leader_dies_the_next_replica_in_the_map_campaigns_at_once() {
    let mut group = Group::led_by_first();
    group.kill(0);
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n1 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants pre-vote in term 2, log ends at 1.1
        4000 ms: n2 -> n1: grants pre-vote
        4000 ms: n1 syncs term 2, vote for n1
        4000 ms: n1 -> n0: wants vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants vote in term 2, log ends at 1.1
        4000 ms: n2 syncs term 2, vote for n1
        4000 ms: n2 -> n1: grants vote
        4000 ms: n1 syncs [2.2]
        4000 ms: n1 -> n0: append [2.2] after 1.1, commit 1 (lost)
        4000 ms: n1 -> n2: append [2.2] after 1.1, commit 1
        4000 ms: n2 syncs [2.2]
        4000 ms: n2 -> n1: has 2
        4000 ms: n1 leads term 2
        4000 ms: n1 syncs [2.3]
        4000 ms: n1 -> n2: append [2.3] after 2.2, commit 2
        4000 ms: n2 syncs [2.3]
        4000 ms: n2 -> n1: has 3
    "#]]);
}

#[test]
fn a_replica_that_alone_has_lost_the_leader_cannot_depose_it() {
    let mut group = Group::led_by_first();
    group.cut(0, 1);
    group.run_for(1000);
    group.expect(expect![[r#"
        4000 ms: n0 -> n2: append [] after 1.1, commit 1
        4000 ms: n1 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants pre-vote in term 2, log ends at 1.1
        4000 ms: n2 -> n0: has 1
        4337 ms: n1 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4337 ms: n1 -> n2: wants pre-vote in term 2, log ends at 1.1
    "#]]);
}

#[test]
fn a_leader_that_is_cut_off_confirms_nothing_and_its_entry_is_replaced() {
    let mut group = Group::led_by_first();
    group.cut(0, 1);
    group.cut(0, 2);
    group.write(0);
    group.run_for(1000);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1 (lost)
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 1 (lost)
        4000 ms: n1 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants pre-vote in term 2, log ends at 1.1
        4000 ms: n2 -> n1: grants pre-vote
        4000 ms: n1 syncs term 2, vote for n1
        4000 ms: n1 -> n0: wants vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants vote in term 2, log ends at 1.1
        4000 ms: n2 syncs term 2, vote for n1
        4000 ms: n2 -> n1: grants vote
        4000 ms: n1 syncs [2.2]
        4000 ms: n1 -> n0: append [2.2] after 1.1, commit 1 (lost)
        4000 ms: n1 -> n2: append [2.2] after 1.1, commit 1
        4000 ms: n2 syncs [2.2]
        4000 ms: n2 -> n1: has 2
        4000 ms: n1 leads term 2
        4000 ms: n1 syncs [2.3]
        4000 ms: n1 -> n2: append [2.3] after 2.2, commit 2
        4000 ms: n2 syncs [2.3]
        4000 ms: n2 -> n1: has 3
        4100 ms: n1 -> n2: heartbeat, commit 3
        4100 ms: n2 -> n1: heard
        4675 ms: n0 steps down
    "#]]);
    group.heal();
    group.run_for(300);
    group.expect(expect![[r#"
        5000 ms: n0 -> n1: wants pre-vote in term 2, log ends at 1.2
        5000 ms: n0 -> n2: wants pre-vote in term 2, log ends at 1.2
        5000 ms: n1 -> n0: heartbeat, commit 0
        5000 ms: n0 syncs term 2
        5000 ms: n0 -> n1: heard
        5000 ms: n1 -> n0: append [2.2 2.3] after 1.1, commit 3
        5000 ms: n0 syncs [2.2 2.3]
        5000 ms: n0 -> n1: has 3
        5000 ms: n1 -> n0: append [] after 2.3, commit 3
        5000 ms: n0 -> n1: has 3
    "#]]);
}

#[test]
fn a_vote_is_not_sent_before_it_is_synced() {
    let mut group = Group::led_by_first();
    group.stall_disk(2, true);
    group.kill(0);
    group.run_for(100);
    group.expect(expect![[r#"
        4000 ms: n1 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants pre-vote in term 2, log ends at 1.1
        4000 ms: n2 -> n1: grants pre-vote
        4000 ms: n1 syncs term 2, vote for n1
        4000 ms: n1 -> n0: wants vote in term 2, log ends at 1.1 (lost)
        4000 ms: n1 -> n2: wants vote in term 2, log ends at 1.1
    "#]]);
    group.stall_disk(2, false);
    group.run_for(0);
    group.expect(expect![[r#"
        4100 ms: n2 syncs term 2, vote for n1
        4100 ms: n2 -> n1: grants vote
        4100 ms: n1 syncs [2.2]
        4100 ms: n1 -> n0: append [2.2] after 1.1, commit 1 (lost)
        4100 ms: n1 -> n2: append [2.2] after 1.1, commit 1
        4100 ms: n2 syncs [2.2]
        4100 ms: n2 -> n1: has 2
        4100 ms: n1 leads term 2
        4100 ms: n1 syncs [2.3]
        4100 ms: n1 -> n2: append [2.3] after 2.2, commit 2
        4100 ms: n2 syncs [2.3]
        4100 ms: n2 -> n1: has 3
    "#]]);
}

#[test]
fn a_transferee_is_brought_up_to_date_before_it_is_told_to_campaign() {
    let mut group = Group::led_by_first();
    group.write(0);
    group.run_for(0);
    group.skip();
    group.update(0, |replica, _| replica.transfer_leadership(NodeId(2)));
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 2
        4000 ms: n2 syncs [1.2]
        4000 ms: n2 -> n0: has 2
        4000 ms: n0 -> n2: campaign now
        4000 ms: n2 syncs term 2, vote for n2
        4000 ms: n2 -> n0: wants vote in term 2, log ends at 1.2
        4000 ms: n2 -> n1: wants vote in term 2, log ends at 1.2
        4000 ms: n0 steps down
        4000 ms: n0 syncs term 2, vote for n2
        4000 ms: n0 -> n2: grants vote
        4000 ms: n1 syncs term 2, vote for n2
        4000 ms: n1 -> n2: grants vote
        4000 ms: n2 syncs [2.3]
        4000 ms: n2 -> n0: append [2.3] after 1.2, commit 2
        4000 ms: n2 -> n1: append [2.3] after 1.2, commit 2
        4000 ms: n0 syncs [2.3]
        4000 ms: n0 -> n2: has 3
        4000 ms: n1 syncs [2.3]
        4000 ms: n1 -> n2: has 3
        4000 ms: n2 leads term 2
        4000 ms: n2 -> n1: append [] after 2.3, commit 3
        4000 ms: n1 -> n2: has 3
    "#]]);
}

#[test]
fn a_leader_that_has_resigned_is_replaced_although_its_first_notices_are_lost() {
    let (mut group, mut notices) = (Group::led_by_first(), 0);
    group.drop_if(move |from, _, item| match item {
        Item::Notice { notice: Notice::Resigned { .. }, .. } => {
            notices += 1;
            notices <= 2
        }
        _ => from == 0 && item.is_append(),
    });
    group.write(0);
    group.run_for(6500);
    assert!(group.confirms_a_write());
}
