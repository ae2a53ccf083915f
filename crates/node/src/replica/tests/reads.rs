use expect_test::expect;
use waypoint_map::NodeId;

use super::group::Group;
use crate::replica::Input;

fn idle_group() -> Group {
    let mut group = Group::new();
    group.has_wall_clocks = true;
    (0..3).for_each(|node| group.start(node));
    group.run_for(4000);
    group.skip();
    group
}

#[test]
fn reads_share_one_round_of_heartbeats_and_write_nothing() {
    let mut group = idle_group();
    group.read(0);
    group.read(0);
    group.run_for(1000);
    group.expect(expect![[r#"
        4000 ms: n0 -> n1: round 2
        4000 ms: n0 -> n2: round 2
        4000 ms: n1 -> n0: heard round 2
        4000 ms: n2 -> n0: heard round 2
        4000 ms: n0 answers read 1
        4000 ms: n0 answers read 2
    "#]]);
}

#[test]
fn an_earlier_round_confirms_nothing_and_a_lost_one_is_repeated() {
    let mut group = idle_group();
    group.read(0);
    group.run_for(10);
    group.skip();
    group.drop_if(|_, _, item| item.is_raft());
    group.read(0);
    group.run_for(10);
    group.drop_if(|_, _, _| false);
    group.run_for(1000);
    group.expect(expect![[r#"
        4010 ms: n0 -> n1: round 2 (lost)
        4010 ms: n0 -> n2: round 2 (lost)
        4110 ms: n0 -> n1: round 2
        4110 ms: n0 -> n2: round 2
        4110 ms: n1 -> n0: heard round 2
        4110 ms: n2 -> n0: heard round 2
        4110 ms: n0 answers read 2
    "#]]);
}

#[test]
fn a_follower_with_an_old_disk_does_not_confirm_a_deposed_leader() {
    let mut group = idle_group();
    let old = group.disk(2).clone();
    group.drop_if(|from, to, _| from == 0 || to == 0);
    for follower in [1, 2] {
        group.give(follower, Input::PeerRestarted(NodeId(0)));
    }
    group.run_for(1000);
    group.skip();
    group.write(1);
    group.run_for(1);
    group.kill(2);
    *group.disk(2) = old;
    group.drop_if(|from, to, _| from == 1 || to == 1);
    group.start(2);
    group.read(0);
    group.run_for(1);
    group.expect(expect![[r#"
        5000 ms: n1 syncs [2.4]
        5000 ms: n1 -> n2: append [2.4] after 2.3, commit 3
        5000 ms: n2 syncs [2.4]
        5000 ms: n2 -> n1: has 4
        5000 ms: n1 confirms write 1
        5001 ms: n0 -> n2: append [] after 1.2, commit 2
        5001 ms: n0 -> n1: round 1 (lost)
        5001 ms: n0 -> n2: round 1
        5001 ms: n2 -> n0: recovery question
        5001 ms: n2 -> n1: recovery question (lost)
        5001 ms: n0 -> n2: term 1, log ends at 1.2
    "#]]);
}

#[test]
fn a_leader_resigns_if_living_followers_never_answer_its_rounds() {
    let mut group = idle_group();
    group.drop_if(|from, _, item| from == 0 && item.is_raft());
    group.read(0);
    group.run_for(10_000);
    let leads = [0, 1, 2].map(|node| group.update(node, |it, _| it.led_place().is_some()));
    assert!(!leads[0] && leads.contains(&true), "{leads:?}");
}
