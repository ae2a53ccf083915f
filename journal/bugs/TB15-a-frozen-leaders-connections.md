# TB15. A frozen leader kept all of the role's connections

**How it showed.** With a limit of 16 connections, no agent ended while the old leader was paused.

An independent tester (a model) found it.

**The cause.** Only a fence ended its sessions, and a fence needs a connection.

**The fix.** The server closes a session that has been idle for 8 s, and ends a silent transaction after `timeout`.

**The tests.** `the_server_closes_a_frozen_leaders_idle_connection`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** Nothing: the pool closes idle connections sooner.

**What is left.** PostgreSQL 13 has no `idle_session_timeout`, and the test fails with it. The guide says how many connections to allow there.
