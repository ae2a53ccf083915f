# K2f. `node remove` suggested `--force` while another node was only restarting

**How it showed.** A review of the fixes found it. In a cluster of five nodes and 300 places, n0 was dead and excluded, and n1 restarted during `node remove n0`. The command said that n1 could not tell whether its disk was
up to date, and to accept the loss with `--force`. A few seconds later the removal ended by itself. An operator who followed the advice would have given up a disk for nothing.

**The cause.** A replica that will recover in a moment looks the same as one that waits for the dead node, and the command gave its advice on the first such answer. Its 30 s also counted the time for which it had
waited for a node that was down. By our reading it could therefore exit 1, with the same advice, just as that node returned. We did not see that happen.

**The fix.** The command times how long the same places have been at risk with the same nodes down, and begins again when either changes. It says at once what it waits for, but suggests `--force` only after 10 s,
and exits only after 30 s.

**The tests.** `a_hold_up_is_timed_afresh_when_a_node_returns_or_a_place_recovers` in `crates/client/src/members.rs`, and the check of the time in
`removing_a_dead_node_by_force_frees_those_that_restarted_without_it_and_it_cannot_return` in `crates/cli/tests/cluster/members.rs`.

**The cost.** An operator who does need `--force` is told so 10 s later, and later still while other nodes keep going down and coming back. A node that takes over 10 s to restart, or to recover
any one more place, still brings the suggestion, after that of bringing a node back.
