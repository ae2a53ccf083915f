# TE6. A reset session still showed the last agent

**How it showed.** After one agent's `set local app.tenant`, the next read `''` instead of null. It also found the first one's `dblink` connection.

An independent tester (a model) found it, in a fix that had not been released.

**The cause.** The fix of CN1 reset sessions that used to be closed, and no reset takes those back.

**The fix.** A session closes after a statement that is not plain, or that names `set_config` or `setseed`. The reset also asks `dblink` for open connections.

**The tests.** `a_session_is_not_reused_after_what_no_reset_takes_back`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** Such transactions each need a new connection, as they did before.
