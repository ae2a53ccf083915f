# A steady clock for waits, and the time of day for `now()`

A place had one clock, which never went back. It served both `now()` and the alarms of sleeps and timeouts. Outside testing found two faults:

- Within a step `now()` advances with fuel, and the place adopted the latest time that any step had seen. Some builtins take much less time than their
  fuel suggests, so one agent moved a place 731 s ahead in a second, and other owners' sleeps ended early.
- After a host's clock had jumped ahead and back, the place stayed ahead, and ran at half speed until the host caught up. That could take days.

One clock cannot both return to the right time and keep the length of a wait, so there are now two. Only the chosen options were built. The others
were rejected by reasoning, and have no figures.

## How a new leader learns the steady clock

An idle place writes no records, so the last one may be hours old when its leader fails.

| option | |
|---|---|
| Add the difference in the time of day since the last record | One host that is three days ahead ends every sleep when it takes over. |
| Each follower counts from the moment at which it applied the last record | A follower that restarts cannot tell an old record from a new one, and a restarted node usually gets its leadership back. |
| Record the clock every few seconds while an alarm is set | A place with one sleeper is never idle, and time for which the whole cluster was down does not count. |
| Use the median of the replicas' wall clocks | It does not help when all of them jump, as they do with a bad time server. |
| **Send the reading with each Raft message, and let every replica keep it running** | It costs about 8 bytes a message, and no record or timer. Votes carry it too, so a node that has just started learns it as it is elected. |

A follower replaces its reading with the leader's. Taking the larger of the two would protect against delayed messages, but over weeks it would
collect the drift of the fastest host, and a failover would then end sleeps early.

If all the replicas have restarted, nobody knows the reading, and the time of day is used. A cluster that was down for three days cannot be told from
one whose clocks jumped by three days while it restarted. We chose to count the time, because an overnight outage is the more likely of the two.

## What an agent sees

An agent carries its last reading of `now()`, which costs one byte if it has never read the clock. If that reading were a floor for ever, an agent that
looked during a jump would stay days ahead for life. So the floor holds only within 2 s, which covers the usual skew between hosts and the lead
that a step gains from fuel. While an agent is ahead, its clock advances with its calls of `now()` and not with fuel. With fuel its lead would grow
from step to step, and with no advance a polling loop would stand still.

## Found on the way

- A sleep counted from the start of its step, so after a step of 3 s, `sleep(5)` lasted 2 s.
- `travel(timeout=…)` used `now()`, so a jump ended it early or made it last for days.

The five transcripts in `crates/place/tests/transcripts/clocks.rs` all failed before the change. `crates/sim/src/clocks.rs` adds restarts and elections.
