# K3 (C9). After a launcher was paused for 8 s, `results --wait` exited 0 with outcomes missing.

**How it showed.** `launch` was stopped for 10 s and then finished. Both commands exited 0, and the reader had half of the outcomes.

The project's own records admitted or suspected this bug, and an independent review of the commands and clients reported it before the round of fixes.

**Cause.** A reader cannot tell a paused launcher from a dead one. It gave the lease up, and ended as if the launcher had finished.

**Fix.** A lease that is given up is `expired`, and every reader that waits then ends with `lease_expired`: the command, the HTTP stream and the
Python client. The launcher's next renewal undoes that. For a launcher that is really dead, a [repeat](K3d-another-launcher-hid-a-paused-one.md) that finishes, or a cancellation,
overtakes the lease, and it is then closed for good. A launcher that has been silent checks at its end whether that has happened, and fails if so. A
launcher also waits for its last write now, since a lease that was left to expire would fail every reader.

**Test.** `a_paused_launcher_and_a_reader_that_lacks_its_launches_never_both_succeed` in `crates/cli/tests/cluster/scripts.rs`, the tests in
`crates/api/src/lease.rs`, and `test_results_give_up_on_a_launcher_that_has_died`.

**Cost.** After a launcher is killed, `results --wait` exits 1 until the launch is repeated or the batch is cancelled. Leases have two more states,
and the API has one more error code.
