# CA7. Inner agents of full places wait for each other for ever.

**Open.** Two places were full. At each, `main` called `agent(f)`, and `f` called `travel` to the other, with no timeout. Both were refused for ever, and `stuck` advised a larger capacity.
With `spawn` in place of `agent`, they change places. The language promises that help to all agents that `travel`, and KN39 names `travel` as the cure.

**Found by** an independent tester (a model).

**Cause.** `Resident::is_patient` (`place/src/state/capacity.rs`) is true only for a machine with one boundary. An inner agent has its caller's too, until its first hop has succeeded. Neither of the two can run meanwhile.

**Test.** `inner_rings:inner-agents` in `tests/cases/`. Its control is `spawned-agents`.
