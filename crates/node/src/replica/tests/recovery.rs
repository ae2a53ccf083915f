use expect_test::expect;

use super::group::Group;

#[test]
fn a_restarted_replica_takes_no_part_until_both_peers_have_answered() {
    let mut group = Group::led_by_first();
    group.kill(2);
    group.start(1);
    group.write(0);
    group.run_for(200);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 1 (lost)
        4000 ms: n1 -> n0: recovery question
        4000 ms: n0 -> n1: term 1, log ends at 1.2
        4100 ms: n0 -> n1: heartbeat, commit 0
    "#]]);
    group.start(2);
    group.run_for(200);
    group.expect(expect![[r#"
        4200 ms: n0 -> n2: heartbeat, commit 0
        4200 ms: n1 -> n2: recovery question
        4200 ms: n2 -> n0: recovery question
        4200 ms: n2 -> n1: recovery question
        4200 ms: n2 -> n1: term 1, log ends at 1.1
        4200 ms: n0 -> n2: term 1, log ends at 1.2
        4200 ms: n1 -> n2: term 1, log ends at 1.1
        4300 ms: n0 -> n1: heartbeat, commit 0
        4300 ms: n0 -> n2: heartbeat, commit 0
        4300 ms: n1 -> n0: heard
        4300 ms: n2 -> n0: heard
        4300 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4300 ms: n0 -> n2: append [] after 1.2, commit 1
        4300 ms: n1 has recovered
        4300 ms: n1 syncs [1.2]
        4300 ms: n1 -> n0: has 2
        4300 ms: n2 -> n0: lacks 2
        4300 ms: n0 -> n2: append [1.2] after 1.1, commit 2
        4300 ms: n0 syncs [1.3]
        4300 ms: n0 -> n1: append [1.3] after 1.2, commit 2
        4300 ms: n0 confirms write 1
        4300 ms: n1 syncs [1.3]
        4300 ms: n1 -> n0: has 3
        4300 ms: n2 has recovered
        4300 ms: n2 syncs [1.2]
        4300 ms: n2 -> n0: has 2
        4300 ms: n0 -> n2: append [1.3] after 1.2, commit 3
        4300 ms: n2 syncs [1.3]
        4300 ms: n2 -> n0: has 3
    "#]]);
}

/// The write is on the disks of nodes 0 and 1 only, and node 1 then goes back to a disk without it.
/// Together with node 2 it would be a majority that has never seen the write.
#[test]
fn a_replica_with_an_old_disk_does_not_help_to_elect_a_leader_that_lacks_a_confirmed_write() {
    let mut group = Group::led_by_first();
    let old_disk = group.disk(1).clone();
    group.cut(0, 2);
    group.write(0);
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n1: append [1.2] after 1.1, commit 1
        4000 ms: n0 -> n2: append [1.2] after 1.1, commit 1 (lost)
        4000 ms: n1 syncs [1.2]
        4000 ms: n1 -> n0: has 2
        4000 ms: n0 confirms write 1
    "#]]);
    group.kill(0);
    *group.disk(1) = old_disk;
    group.start(1);
    group.run_for(500);
    group.expect(expect![[r#"
        4000 ms: n1 -> n2: recovery question
        4000 ms: n2 -> n1: term 1, log ends at 1.1
        4100 ms: n2 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4100 ms: n2 -> n1: wants pre-vote in term 2, log ends at 1.1
        4368 ms: n2 -> n0: wants pre-vote in term 2, log ends at 1.1 (lost)
        4368 ms: n2 -> n1: wants pre-vote in term 2, log ends at 1.1
    "#]]);
    group.heal();
    group.start(0);
    group.run_for(1000);
    group.expect(expect![[r#"
        4500 ms: n0 -> n1: recovery question
        4500 ms: n0 -> n2: recovery question
        4500 ms: n1 -> n0: recovery question
        4500 ms: n1 -> n0: term 1, log ends at 1.1
        4500 ms: n2 -> n0: term 1, log ends at 1.1
        4500 ms: n0 has recovered
        4500 ms: n0 -> n1: wants pre-vote in term 2, log ends at 1.2
        4500 ms: n0 -> n2: wants pre-vote in term 2, log ends at 1.2
        4500 ms: n0 -> n1: term 1, log ends at 1.2
        4500 ms: n2 -> n0: grants pre-vote
        4500 ms: n0 syncs term 2, vote for n0
        4500 ms: n0 -> n1: wants vote in term 2, log ends at 1.2
        4500 ms: n0 -> n2: wants vote in term 2, log ends at 1.2
        4500 ms: n1 syncs term 2, vote for n0
        4500 ms: n1 -> n0: grants vote
        4500 ms: n2 syncs term 2, vote for n0
        4500 ms: n2 -> n0: grants vote
        4500 ms: n0 syncs [2.3]
        4500 ms: n0 -> n1: append [2.3] after 1.2, commit 0
        4500 ms: n0 -> n2: append [2.3] after 1.2, commit 0
        4500 ms: n1 -> n0: lacks 2
        4500 ms: n2 -> n0: lacks 2
        4500 ms: n0 -> n1: append [1.2 2.3] after 1.1, commit 0
        4500 ms: n0 -> n2: append [1.2 2.3] after 1.1, commit 0
        4500 ms: n1 has recovered
        4500 ms: n1 syncs [1.2 2.3]
        4500 ms: n1 -> n0: has 3
        4500 ms: n2 syncs [1.2 2.3]
        4500 ms: n2 -> n0: has 3
        4500 ms: n0 leads term 2
        4500 ms: n0 -> n1: append [] after 2.3, commit 3
        4500 ms: n0 -> n2: append [] after 2.3, commit 3
        4500 ms: n1 -> n0: has 3
        4500 ms: n2 -> n0: has 3
    "#]]);
}

#[test]
fn a_peer_answers_only_once_what_it_reports_is_synced() {
    let mut group = Group::led_by_first();
    group.stall_disk(0, true);
    group.write(0);
    group.run_for(0);
    group.skip();
    group.start(2);
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n0 -> n2: append [] after 1.2, commit 1
        4000 ms: n2 -> n0: recovery question
        4000 ms: n2 -> n1: recovery question
        4000 ms: n1 -> n2: term 1, log ends at 1.2
    "#]]);
    group.stall_disk(0, false);
    group.run_for(0);
    group.expect(expect![[r#"
        4000 ms: n0 syncs [1.2]
        4000 ms: n0 -> n2: term 1, log ends at 1.2
        4000 ms: n0 confirms write 1
    "#]]);
}
