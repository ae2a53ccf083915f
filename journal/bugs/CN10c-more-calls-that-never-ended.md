# CN10c. A response that always ended early, and a deferred trigger that crashed the database or ended its session, were tried for ever.

**Found by** a review.

**Cause.** The first looks like an outage (TE7). The others leave the commit in doubt, which ends the attempt, so nothing counted them.

**Fix.** Unfinished responses have a limit in time ([decision 731](../decisions/731-when-only-time-can-tell.md)). Failed commits are counted across attempts. After 12, each of which a fence has shown to be undone, the program gets the error in place of another commit.

**Test.** `a_call_ends_although_its_service_never_finishes_a_response` in `crates/cli/tests/cluster/responses.rs`, and the two that begin `a_deferred_trigger_that_crashes` and `a_deferred_trigger_that_ends` in `sessions.rs` there.

**Cost.** An outage that cuts every response short for five minutes now fails the call.

**What is left.** Crashes are not counted if the postmaster restarts with each, as with `restart_after_crash = off`, because power cuts look the same. Nor is a 40001 that a foreign server, or a language other than PL/pgSQL, always raises.
