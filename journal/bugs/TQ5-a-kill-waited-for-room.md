# TQ5. `cancel --kill` waited for room.

**How it showed.** Agents that waited for a service filled a node of 1 GiB. Twenty agents of another batch were killed, and did not end within 90 s.

**Found by** an independent tester (a model).

**Cause.** A killed agent is loaded to make its report. It waited behind its owner's other agents, with their ever longer pauses.

**Fix.** Killed agents have a queue of their own, and need no room unless their home takes no letters. That alone left 40 s, so the search for them is no longer slowed by a full memory either.

**Test.** `a_kill_needs_no_room_and_waits_behind_no_agent_that_does`.

**Cost.** A full node holds each killed agent's state until the next flush.
