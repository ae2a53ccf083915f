# Schedules: a document, and a driver that may run twice

**The problem.** The night needed a timer on one machine. A schedule must make each tick's batch exactly once through kills, a restore, and the retirement or loss of any place, and must cost nothing while it is idle.

## Where a schedule lives

| option | why not |
|---|---|
| An ordinary agent that sleeps until its next tick | An agent keeps its place from retiring, dies with a lost place, and cannot launch. `list`, `show` and the gauges would have to read its frames. |
| The cluster map | It is in backups and never retires, but every node gets the whole map at each change. A schedule changes four or five times in a tick, and its program would have no place to keep it. |
| The metadata group's own state | A backup has only that group's map, and a forced removal founds the group again from a map. |
| A place's leader, which would send the launches itself | The simulator would run all of it. But it would be a second way to launch, beside the registrars' commands, with its own flow control, and `forget` is a protocol of five rounds that only the gateway has. |
| **A document at one place, and a driver in that place's node** | Chosen. |

The place stores opaque bytes with a revision, and the programs that they name. That joins flushes, snapshots, backups and restores with no code. A retirement sends the documents with the handover. Two other places have copies, and the stand-in of a lost keeper serves only once it has been given the copies of every place.

A copy may be a second old, and a deposed driver may go on. So exactly-once does not rest on the document. It rests on claims, as for any launcher: the plan is a launch with a fixed id in a batch with a fixed name, and each of its lines has an id. A forgotten name is refused by every place. The tick is a launcher of its batch with a reserved id, which is how a second attempt tells its own batch from a stranger's.

That launcher also makes `results --wait` wait for the plan and report its error, in the clients that exist. The first idea was to have the driver send its beats. A reader gives up after 8 s without one, so a slow failover of the keeper would have failed readers of a healthy plan. The gateway now shows the time of day as its beat.

**The price** is that the simulator, which has no gateway, does not run the driver. In its place there are a seeded test of the rules (`crates/schedule`), transcripts of the place's side, and tests that kill real processes.

## Ticks that wait

A schedule that ticks each second and is blocked for a day has 86,400 waiting ticks. Listing them would rewrite about 1 MB each second. The document has instead one *period* for each setting, with a cursor, so it does not change while ticks wait.

`pause` skips the ticks that wait. Letting them run would start batches for hours after somebody had asked for quiet, and keeping them would start them all at `resume`.

## Cron

The rules for clock changes are the larger part, and they are ours: a skipped time runs after the gap, and a repeated one twice only if the hour is `*`. They need the search to go by the zone's offsets, which leaves a library only the parsing of fields, about 50 lines. So no cron library was tried. `jiff` has the zones, from the database that the binary already had for agents. A test compares the search with a scan of every minute in six zones, among them Lord Howe's half hour and the day that Samoa skipped.
