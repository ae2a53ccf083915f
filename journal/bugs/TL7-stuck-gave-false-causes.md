# TL7. `stuck` gave false causes

**How it showed.** Steps that waited for memory were "refused by" their own place, and steps that waited for a dead home were "running".

**Found by** an independent tester (a model).

**Cause.** A lack of room shares its cause with a refused hop, and the inspector was not told of steps that a full outbox blocks.

**Fix.** The first are "waiting for room", although their `cause` in the API is unchanged. The second wait for their launch's home.

**Test.** `only_an_agent_whose_hop_was_refused_is_called_refused`, and `answers_that_wait_for_a_silent_home_hold_up_no_launch_of_another_home`.

**Cost.** None.
