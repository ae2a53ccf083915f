# KB27. The loss of a zone cost a write up to 4.6 s

**How it showed.** In the simulator, nine nodes lost the power of each zone in turn, 2 s after the last had recovered. Some writes took 3.6 to 4.6 s, where 2 s are promised. [Decision 926](../decisions/926-zones.md) did not find the cause.

**Found by** the simulation of zones.

**Cause.** A search pings the usual path once, and the detours about 0.9 s later. If its destination came back in between, only the detours answered, so a healthy link got one.
No new search begins for 3 s after that. If the detour's node died in that time, as it did with the next zone, every answer went to the dead node. A trace of all packets showed it.

**Fix.** A search pings the usual path again when it tries the detours. A pong from there ends the search, and drops any detour.

**Cost.** Up to three more pings in a search that has had no answer.

**Test.** Both simulations in `crates/sim/src/regressions/zones.rs` now have the bound of 2 s, which failed without the fix. They also held on 60 timings each, where CI runs four.
