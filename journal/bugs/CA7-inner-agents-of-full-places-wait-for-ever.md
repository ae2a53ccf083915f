# CA7. Inner agents of full places wait for each other for ever.

Two places were full. At each, `main` called `agent(f)`, and `f` called `travel` to the other, with no timeout. Both were refused for ever, and `stuck` advised a larger capacity.
With `spawn` in place of `agent`, they change places. The language promises that help to all agents that `travel`, and KN39 names `travel` as the cure.

**Found by** an independent tester (a model).

**Cause.** `Resident::is_patient` (`place/src/state/capacity.rs`) is true only for a machine with one boundary. An inner agent has its caller's too, until its first hop has succeeded. Neither of the two can run meanwhile.

**Fix.** An inner agent counts as patient too. The count of patient agents is stored, and a new definition would have subtracted agents that were never added. So the step marks such a machine with `ResidentOption::PatientInside`, and only marked ones count. Its callers count as running, as a parent that joins does.

**Test.** `transcripts/capacity.rs`: `inner_agents_of_two_full_places_change_places`. From outside: `inner_rings:inner-agents` in `tests/cases/`. Its control is `spawned-agents`.

**Cost.** The mark needs format 16.
