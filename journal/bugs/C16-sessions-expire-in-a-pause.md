# C16. Pausing one node left a write's fate unknown, if others were writing too.

**How it showed.** While others wrote 1,000 single rows a second over HTTP, a pause of 5 s made a Python `add` raise `SessionExpired`.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** Each write without `once` opened a session, and a place kept only 2,048.

**Fix.** A node reuses its own sessions. A place keeps every session for two minutes after its last use, up to 65,536 of them.

**Test.** `a_flood_of_sessions_displaces_only_those_that_have_long_been_idle` in `crates/place/src/state/session.rs`.

**Cost.** A place's state has one more field, and may hold a few more megabytes of sessions.
