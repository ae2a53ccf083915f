# K3b. A paused launcher could still go unnoticed, by a reader or by itself.

**How it showed.** Both ways were found by reading. After 1,024 other launchers of the same owner had finished, a place dropped the paused launcher's lease,
so a reader would succeed without it. And a launcher whose lease had been closed succeeded if its own clock had shown no pause, as after its machine was
suspended.

Who found it was not recorded.

**Cause.** Leases that had ended shared one limit with those that had not. A launcher read its lease at the end only if it had measured a silence.

**Fix.** The two kinds of lease each have their own limit. A launcher always reads its lease at the end. If it has measured no silence, it gives that read
a second.

**Test.** `launchers_that_finish_do_not_displace_one_that_is_paused` in `crates/place/tests/transcripts/clients.rs`, and
`test_a_launcher_fails_if_its_lease_was_closed_while_its_clock_stood_still` in `python/tests/test_client.py`.

**Cost.** `launch` ends with one more read, which can take a second while a lease place is down. A place may keep twice as many leases.
