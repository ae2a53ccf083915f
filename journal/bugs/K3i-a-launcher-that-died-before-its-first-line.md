# K3i. Any launcher passes for the repeat of one that died before its first line

**How it showed.** A review of the clients found it. Two `launch` commands had different inputs. One was killed while it waited for its first line, and the other then finished.
`results --wait` exited 0 without the dead one's share.

**The cause.** A repeat is known by the id of its first launch. The dead launcher had none, so any launcher that finishes counts. Otherwise nothing could repeat it, and readers would fail until the batch was cancelled.

**What was tried.** We let a launcher count only if it began after the dead one's last renewal. That passed the test below. But a place knows only the order in which writes arrive.
If the last renewal is held up until a true repeat has begun, the place gets the very same writes, and that repeat no longer counted. This would widen [K3x](K3x-a-renewal-in-flight.md) from the end of a repeat to its start,
so the change was dropped. `a_repeat_counts_although_the_dead_launchers_last_renewal_arrives_after_it_began` guards against it.

To tell the two apart, launchers would have to learn of each other and say so in their leases, which is a new protocol. Even that would miss a launcher with other input that begins after the death.
It is just like a repeat, because the dead one never saw its own input. Only a name that the user gives to each launcher could close that.

**The test** is `a_launcher_with_other_input_is_no_repeat_of_one_that_died_before_its_first_line`, which is expected to fail. Both tests are in `crates/place/tests/transcripts/clients.rs`.

**Since then.** [Launchers and attempts](../decisions/155-launchers-and-attempts.md) replaced leases, which closed what was open here.
