# 154. Waits use uptimes, and never the time of day

## The problem

If all the replicas of a place had restarted, its new leader took the length of the outage from the time of day. With every clock
ahead, sleeps ended early (K7h). And `time.monotonic()` jumped at a hop, because an offer cannot show whether it was held up or a
clock is wrong (K7g).

## Options for a restart

- **Go on from the last recorded time.** An idle place records nothing, so a restart in the last hour of a day's sleep would nearly double it.
- **Record the time now and then.** This was tried before, and idle places kept writing. A lone node still did so.
- **Let each replica store its own offset from its host's uptime.** That is a new part of the log for each group, and a rule for which leader's
  clock each offset belongs to. It was not built.
- **Let the leader record offsets for all three hosts.** It knows only lower bounds on the others' uptimes, so a delayed packet would end a wait early.
- **Let the leader record only its own offset, and every neighbour keep that host's uptime running.** A lower bound is then the safe side.

We built the last. A leader makes one change, in a record that it writes anyway unless it has inherited a wait. A node has one small file,
whatever the number of its places, and tells its neighbours its uptime every 10 s while it is at work.
At first it did so when idle too, which five tests of idle clusters refused. It tells one that comes back all that it knows,
so one host that stayed on is enough. The simulator's `clocks.rs` tests that for each of three hosts.

After a reboot we do not add the new uptime, because the disk may have been moved to a host that has been up for a year.

Clones of a virtual machine share a boot id but not an uptime, so each node gives its boot an id of its own. We meant to drop the rule by which a
lone node takes the lesser of its uptime and its time of day. An old test showed why it is there: the node may restart on such a clone.
It stays, since it can only lengthen a wait, but not for a time of day that is before the place's last record.

Waits that version 10 stored have no such offset. They use the time of day once, at the upgrade, because starting a long sleep again seemed worse.

## A hop

A destination whose time of day is over 2 s from an offer's keeps the offer, and asks the source for its steady clock again. Asking for the
whole offer would have needed no new message, but would send every image twice just when links are slow. An agent that has never read the time pays nothing.

## `sleep_until`

A loop of short sleeps would have needed no change to a place, but costs a commit a minute for each sleeper. So a place has a second set of alarms,
by the time of day. The state's offset for that is now the leader's own. It was that of the latest clock heard, which would have woken such sleepers in a loop.
