# TA2. `now()` was wrong after a cancelled sleep, or a timeout (also TA3)

**How it showed.** After a cancelled sleep, `now()` went back, or up to 2 s into the future. For an agent whose clock was ahead of its place's, a timeout took no time (TA3), and a sleep could seem a fraction of a microsecond short.

An independent tester (a model) found it.

**The cause.** A sleep was added to the agent's last reading when it began, and a timeout never was. Readings are floats, 0.24 µs apart.

**The fix.** The agent keeps both readings, and takes the later one, with a microsecond more, only if the wait runs out. `travel` sleeps for what its hops have not counted.

**The tests.** `crates/place/tests/transcripts/timers.rs`.

**What it cost.** About ten bytes for a waiting agent that has read the time. It needs format 14.
