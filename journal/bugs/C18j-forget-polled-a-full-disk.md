# C18j. A `forget` that waited for one lease place filled the disks of another

**How it showed.** Other files had filled the disks of one lease place, and another was down for 20 s. A `forget` that waited meanwhile used up the first one's reserve, so that place stopped serving, and the command never ended.

A review of [C18i's fix](C18i-forget-waits-for-a-lease-place.md) found it. That fix caused it.

**Cause.** The node read the leases at each place that was up ten times a second, even if they had all ended. Each read commits a record ([C19g](C19g-reads-take-the-last-room.md)).

**Fix.** It stops watching a place that shows no open lease, and reads the others twice a second.

**Test.** The case `disks:forget-waits-beside-full-disks`.

**Cost.** A launcher that begins while `forget` waits is noticed only at the next try. If a launcher has died, its lease is still polled, so a long outage can then meet C19g.
