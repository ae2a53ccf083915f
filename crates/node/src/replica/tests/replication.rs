use expect_test::expect;

use super::group::Group;

#[test]
fn a_write_commits_with_the_partner_and_reaches_the_lazy_follower_at_the_next_tick() {
    let mut group = Group::led_by_first();
    group.write(0);
    group.run_for(1000);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4000 ms: n1 syncs [1.2]
        4000 ms: n1 -> n0: has 2
        4000 ms: n0 confirms write 1
        4143 ms: n0 -> n2: append [1.2] after 1.1, commit 2
        4143 ms: n2 syncs [1.2]
        4143 ms: n2 -> n0: has 2
        4500 ms: n0 -> n1: heartbeat, commit 2
        4500 ms: n1 -> n0: heard
    "#]]);
}

#[test]
fn the_followers_swap_roles_when_the_partner_is_slow() {
    let mut group = Group::led_by_first();
    group.stall_disk(1, true);
    group.write(0);
    group.run_for(20);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4008 ms: n0 -> n2: append [1.2] after 1.1, commit 1
        4008 ms: n2 syncs [1.2]
        4008 ms: n2 -> n0: has 2
        4008 ms: n0 confirms write 1
    "#]]);
}

#[test]
fn no_follower_is_lazy_while_the_other_is_down() {
    let mut group = Group::led_by_first();
    group.kill(1);
    group.write(0);
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1 (lost)
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 1
        4000 ms: n2 syncs [1.2]
        4000 ms: n2 -> n0: has 2
        4000 ms: n0 confirms write 1
    "#]]);
}

#[test]
fn a_replica_with_an_empty_disk_recovers_from_a_snapshot() {
    let mut group = Group::led_by_first();
    group.write(0);
    group.run_for(1000);
    group.skip();
    *group.disk(2) = Default::default();
    group.start(2);
    group.run_for(200);
    group.expect(expect![[r#"
        5000 ms: n0 -> n2: append [] after 1.2, commit 2
        5000 ms: n2 -> n0: recovery question
        5000 ms: n2 -> n1: recovery question
        5000 ms: n0 -> n2: term 1, log ends at 1.2
        5000 ms: n1 -> n2: term 1, log ends at 1.2
        5000 ms: n2 syncs term 1, vote for n2
        5100 ms: n0 -> n2: heartbeat, commit 0
        5100 ms: n2 -> n0: heard
        5100 ms: n0 -> n2: append [] after 1.2, commit 2
        5100 ms: n2 -> n0: lacks 2
        5100 ms: n0 -> n2: snapshot at 1.2, page 0
        5100 ms: n2 -> n0: has 1 pages
        5100 ms: n2 has recovered
        5100 ms: n2 syncs a checkpoint at 1.2
        5100 ms: n2 -> n0: has 2
        5100 ms: n0 -> n2: append [] after 1.2, commit 2
        5100 ms: n0 -> n2: append [] after 1.2, commit 2
        5100 ms: n2 -> n0: has 2
        5100 ms: n2 -> n0: has 2
    "#]]);
}

#[test]
fn a_quiet_group_replaces_its_log_with_a_checkpoint() {
    let mut group = Group::led_by_first();
    group.run_for(30_000);
    group.expect(expect![[r#"
        32400 ms: n0 syncs a checkpoint at 1.1
        32400 ms: n1 syncs a checkpoint at 1.1
        32400 ms: n2 syncs a checkpoint at 1.1
    "#]]);
}
