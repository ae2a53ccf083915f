# 927. Queues in `stuck`

A place that is too slow for its work keeps many agents waiting and none of them for 5 s, so `stuck` said that nothing was held up.

| option | |
|---|---|
| Each leader reports the length of its own line | It needs a new message, and the line mixes owners. It also misses the agents that wait at their sources. |
| **Ask the places for their waits again, with no threshold** | It needs nothing new between nodes, and sees only the caller's batches. It walks every place twice. |

An agent whose sleep was over, and that waited for its turn, was shown as asleep. After 20 ms it now counts as running, in `inspect` too.
The thresholds, five agents and 50 ms, are judgement and were not measured.
