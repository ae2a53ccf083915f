# H10. Work that cost no fuel restarted nodes, or stalled them.

**How it showed.** An agent with a million ids, or a million objects marked by `move`, restarted its node by sending small messages. Reading
one character far into a top-level text stalled a node, and so did the reports on many inner agents with a long traceback or a long class
name.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** Each message walked all the ids and marks, and listed pages for the whole heap. The offsets into a text were found again in each
step. Reports were free.

**Fix.** A message looks up only the objects that it holds. The offsets into a frozen text are kept with its program. The caller of
`agent(f)` pays for the report on an inner agent.
For what has not been found yet, a tenant whose inline attempts keep taking 25 ms of CPU time has its steps of that size run as long ones for a while
(`server/src/backstop/slow.rs`), and a cancel ends a long step.

**Test.** In `crates/place/tests/transcripts/`: `what_an_agent_holds_does_not_slow_its_small_messages_or_its_steps` and
`a_caller_pays_for_the_reports_on_its_inner_agents`.

**Cost.** A step in which very many inner agents fail can run out of fuel. A program keeps 8 bytes for each 64 characters of the frozen
texts that are indexed and are not ASCII.
