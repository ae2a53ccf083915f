# What was tried for the bugs that were open at f37bc3b1

| bug | what was tried |
|---|---|
| [R3c](../bugs/R3c-machines-installed-afresh.md) | Other nodes now remember each node's first disk, and the place halts as soon as one of them is reached. Until then the three are bit for bit a new cluster, so no fix is possible. The test is in `crates/sim/src/regressions/reinstalls.rs`. |
| [R4b](../bugs/R4b-whole-first-machine-restored.md) | A restore of files in place is now noticed, and the node stops serving as soon as any peer calls. The rest is bit for bit a true cluster of one after a reboot or a move, so only refusing all of those could close it. |
| [R15b](../bugs/R15-a-map-from-an-abandoned-history.md#what-is-left-r15b) | Maps now record their history, and such a map is refused where that proves it foreign. That needs a change to the nodes, places or tokens both before the backup and after the restore, and the journal lists rarer gaps. Otherwise it looks like a true newer map, which a node that has been away must believe. The test is in `crates/sim/src/regressions/restores.rs`. |
| [K8c](../bugs/K8c-a-replica-that-returns-late.md) | The outcomes are now restored, and `inspect --full` shows the output, messages and agents that only that node knew of. The cluster cannot tell such a node from one that is dead for good, whose launches must be reported. The journal shows that only a copy of every outcome at a second place could close the rest, which needs a new protocol. The test is at the end of `crates/place/tests/transcripts/launches.rs`. |
| [K8n](../bugs/K8n-a-wrong-clock-and-a-late-replica.md) | That result is no longer dropped. By what the cluster stores, it cannot be told from one that replicas reached while they were cut off, which must not change the report. Stamping outcomes with the median of three clocks was built. It withstood one wrong clock but not two, and with right clocks it let a report change after a pause. Timing each launch by steady clocks at two places was not built. It changes loss recovery, and such a clock may leave out an outage, which could change a report. The test is in `crates/place/tests/transcripts/leftovers.rs`. |
| [D3n](../bugs/D3n-outcomes-that-do-not-fit.md) | D3m's fix causes this. Those disks used to fill up for good. Outcomes may take all but 16 MiB of them. To choose the stand-in by its room would need a new exchange between nodes. |
| [L8b](../bugs/L8b-the-last-lines-of-a-lost-child.md) | The outcome now says so, and what a surviving replica has is among the `leftovers`. With no replica, nothing shows whether the child had printed. The only other way is to fail every launch that loses a child, and so to discard sound results. The test is in `crates/sim/src/regressions/salvage.rs`. |
| [P1i](../bugs/P1i-a-line-read-before-a-loss.md) | [Lines that are restored after a loss](../bugs/P1h-one-rule-for-restored-output.md) no longer do this. This line was read, and perhaps shown, before the loss. To hold it back, every row would have to say which letters it follows from, which was not built. |
| [P1l](../bugs/P1l-lines-of-several-agents-after-an-outage.md) | Letters that wait for the same one [are now merged](../bugs/P1m-letters-that-waited-for-the-same-one.md), as those of children born in one step do. For the rest, we tried making a letter wait behind an earlier one that cannot be read yet. That ordered the lines, but one cut-off place then stalled agents that never visit it. |
| [K3i](../bugs/K3i-a-launcher-that-died-before-its-first-line.md) | We tried counting only launchers that began after the dead one's last renewal. A true repeat then did not count if that renewal arrived late. Telling the two apart needs a new protocol, and a launcher that begins after the death cannot be told from a repeat at all. The test is in `crates/place/tests/transcripts/clients.rs`. |
| [K3l](../bugs/K3e-a-closed-lease-stops-its-launcher.md) | A launcher now checks its lease before each request, and again as it writes it. No check by the sender can cover the time after it. Only a fence at every registrar could, which is a new exchange that we have not built. The test is in `python/tests/test_client.py`. |
| [K3q](../bugs/K3q-a-lease-with-one-copy.md) | Leases are now copied when places retire, are lost or are added, and a node that stays up repeats the write. A launcher that waited for a second copy would stop whenever two places are down. Having the places repair each other's copies needs a new protocol, which was not built. |
| [C19f](../bugs/C19f-a-short-disk-and-a-deposed-leader.md) | Other places commit a record first, and so does one with a single such disk. We tried that here too, and polling then used up the room that `forget` needs. Confirming a read by heartbeats was built and passed its tests, but it is a new protocol, and came too late to be trusted. The test is in `crates/place/tests/transcripts/inspection.rs`. |
| [K7h](../bugs/K7h-every-clock-ahead.md) | After a reboot, such clocks look exactly like a long outage. We tried trusting only the host's uptime. That cured it, but with right clocks waits then ended late by the outage, and idle places kept writing. A bound from each replica's uptime would cover restarts without a reboot, and was not built. The test is in `crates/sim/src/clocks.rs`. |
| [K7g](../bugs/K7f-a-pause-was-taken-for-a-wrong-clock.md) | Other jumps are now left out. An offer cannot show whether it was slow or a clock is wrong. We tried taking every gap of over 2 s for a wrong clock, and readings were then wrong after a mere pause. The test is in `crates/place/tests/transcripts/clocks.rs`. |
| [H1h](../bugs/H1g-an-outage-failed-agents.md) | A launch is no longer stopped for memory at the nodes that offer its agents to the silent place. Holding back the senders to half-full mailboxes was built and undone: it stalled and failed launches that never visit that place, and mailboxes still overflowed when the outage ended. |
| [Y10c](../bugs/Y10c-the-caller-cannot-know.md) | Y10's fix causes this. `join` now corrects all three, also if `f` has raised an exception, and stops if a variable was read meanwhile. Before that, no rule is right both if `f` undoes its change and if it does not. |
| [Y18c](../bugs/Y10c-the-caller-cannot-know.md) | [`join` now corrects the caller's generator](../bugs/Y18e-join-corrects-the-guess.md), or stops if a number was drawn twice. Without a join the caller cannot know whether `f` drew. A sequence for each agent that might draw was built, and changed the numbers of programs that are right today. |
| [Y18d](../bugs/Y10c-the-caller-cannot-know.md) | Y18b's fix causes this. A caller that joins first now gets CPython's numbers. Before that, no rule is right both if the loop is empty and if it is not. |
| [Y23d](../bugs/Y23f-callbacks-among-thousands.md) | One of thousands is now on time if its object is deleted, replaced or popped as an item, a slice or an attribute. Watching them all without a limit was built too, and programs that work today ran out of fuel. |
| [Y25e](../bugs/Y25n-views-in-tracebacks.md) | Exceptions that keep the views of their frames were built, mended once, and [undone](../bugs/Y25q-views-in-exceptions-undone.md), because they raised false errors, broke hops and left generators unclosed. Searches now go on at a lower rate. Searching at every resize would take quadratic time in a parser that trims its buffer at every turn, and stopping instead would fail such parsers, which are right today. |
| [K3s](../bugs/K3r-a-finished-launcher-seemed-dead.md) | Launchers of other batches no longer cause this. A batch's own leases need a limit, because a reader fetches them all ten times a second. To drop one safely, a place would have to learn that the other two have its end, which was not built. |
| [K3x](../bugs/K3x-a-renewal-in-flight.md) | A node no longer repeats such a write. Two fixes for its first try were built: letting the repeat count for good, and withdrawing the write when its client hangs up. With each, `results --wait` exited 0 beside a launcher that had died with more to send. |
| K2c | K2's fix causes this. `crates/model` shows that [three replicas cannot avoid both](../bugs/K2c-a-death-during-an-exclusion.md) without losing a write to one bad disk. The readmission after a cut [no longer waits for TCP](../bugs/K2e-readmission-waited-for-tcp.md). It cannot happen once a restarted node has recovered, or `status --wait-healthy` has returned. |
| K2 | The fix of K1 causes this. The two need that time to exclude it. Without that, the restarted one cannot tell its disk from an old copy. The time [is now shorter](../bugs/K2d-excluding-a-crashed-replica-sooner.md) after a crash, and a planned stop waits for it. After mere silence, a shorter time would widen K2c. The test is in `crates/sim/src/regressions/stalls.rs`. |
| [R14d](../bugs/R14d-two-paused-nodes.md) | R14's fix causes this. After such a gap a node cannot tell a pause from a restore of its memory, unless it hears a peer that kept running. Letting the two vouch for each other was not built, because one restored machine could then lose a confirmed write. |
| [C19g](../bugs/C19g-reads-take-the-last-room.md) | Inspections commit nothing if two disks are short, at the price of C19f. With one they do, since C19f's fix. Other reads must be current, so they need a commit or the same new protocol as C19f. |
| [D3p](../bugs/D3p-a-handover-and-little-memory.md) | The successor's disks are now checked before the handover. We measured the memory too, but a limit that is safe under `ulimit -d` would refuse retirements that work. Sending the handover in parts needs a new protocol. |
| [K3u](../bugs/K3u-frozen-behind-a-letter.md) | A place no longer freezes while it owes a lease. For the rest, the coordinator would have to know of old letters before it begins a handover, which was not built. The test is in `crates/place/tests/transcripts/retirement.rs`. |
| [K6d](../bugs/K6d-changes-that-wait-for-a-link.md) | The first replica's own slot can now move, and the command says what it waits for. Moving any other slot beside a replica that takes no part needs a change to the protocol, which was not tried. The tests are in `crates/sim/src/regressions/stalls.rs`. |
| [K6e](../bugs/K6d-changes-that-wait-for-a-link.md) | Either fault alone is borne by a group of three. Only the group itself can cancel its move. Sending its messages by a detour was built, and cured the first case, but a late vote could then elect a second leader. The tests are in the same file. |
| [C16c](../bugs/C16b-large-answers-ended-sessions.md) | The session itself now stays, so new writes go on. To keep every answer, a place would have to refuse such writes for minutes, or hold up to 64 GiB. Neither was built. The test is in `crates/place/tests/transcripts/clients.rs`. |
| [K6f](../bugs/K6f-a-cut-off-replica-keeps-its-slot.md) | Its slot can now move on that command. Moving it unasked needs a new rule for membership, which was not built. The test is in `crates/sim/src/regressions/stalls.rs`. |
| [K14b](../bugs/K14b-a-new-place-on-two-emptied-disks.md) | The command avoids nodes that are down, so they must fail during it, or the others be too few. The two cannot tell the new place from one whose writes they have lost. The third replica could, by a new rule of recovery, which was not built. The test is in `crates/sim/src/regressions/new_places.rs`. |
| [K4d](../bugs/K4d-leaders-return-after-a-minute.md) | The fixes of K4b and K6 cause this. No fix was built. A shorter time would give the place back more often to a node that is still broken. |
| [D3g](../bugs/D3g-a-consumer-that-waits-for-others.md) | A consumer that only prints or replies now has room of its own. Giving that room to whatever it waits for would let a producer take it too. A lower limit for sends to large mailboxes was not built, for lack of time. |
| [D3h](../bugs/D3h-a-consumer-beside-its-producer.md) | No fix was built. Its place holds every step that posts to the full home, and cannot see which of them would free the room. |
| [H1i](../bugs/H1i-a-runaway-during-an-outage.md) | H1g's fix causes this. We tried excusing only the launches that have something on offer to that place. That stopped the runaway, but also a correct launch that waited for its child there, which its home cannot tell from one. |
| [L2f](../bugs/L2e-a-letter-in-its-own-way.md) | A launch whose own letter takes the room is now stopped. A place cannot see whose data fills the other places of its nodes, and stopping every launch that waits would fail innocent ones. |
| [L2i](../bugs/L2i-answers-behind-a-dead-home.md) | Letting a place hold more of them was built and undone: healthy places then ran short of memory and refused the owner's launches, and one launch hung after the outage. |
| [H8e](../bugs/H8e-heavy-records.md) | The owner now rests after such steps, and a place records them one at a time. But each place does so by itself, and one record cannot be applied in parts. The test is in `crates/place/tests/transcripts/sharing.rs`. |
| [H8f](../bugs/H8f-offers-in-turn.md) | Owners' offers now take turns, and such places are no longer moved to balance the load. Their letters are still all offered at once. We built a window for those, and it did not shorten the pause. A smaller backlog halved the pause in one trial, but would slow every owner's large messages. The test is in the same file. |
| [L7c](../bugs/L7c-a-growing-buffer.md) | It took 1.5 GB and killed such nodes while every collection copied it, which is fixed. The rest is the pages that the allocator keeps for 2 s. Returning them at once changes every allocation of a node, and came too late to be tested under load. |
| [H9c](../bugs/H9d-the-last-try.md) | Its first locks lapse after 3 s, and a step that writes no row needs no other. If it rewrites the very row that it read, then the writers wait, or it never commits, or it fails. We tried failing it, and valid agents failed. The test is in `crates/place/tests/transcripts/sharing.rs`. |
| [L2k](../bugs/L2h-reads-held-back-their-own-readers.md) | L2h's fix causes this, because waiting reads no longer slow the parent. No fix was built: the journal says how the obvious one could bring the deadlock back. |
| [H1e](../bugs/H1e-tiny-agents.md) | Each child is charged a kibibyte more, so that trees of tiny agents cannot kill their nodes. With 384 bytes instead, such trees took a third more memory, and paused other owners for longer. The test is in `crates/place/tests/transcripts/room.rs`. |
| [Y18h](../bugs/Y18h-harmless-draws.md) | Y18e's fix causes this. `join` cannot see what became of a number, and without the stop a simulation would silently repeat its samples. A sequence for each agent that might draw was built, and changed the numbers of programs that are right today. |
| [Y9f](../bugs/Y9h-many-generators-in-ordinary-programs.md) | The fixes of Y9 and Y9e cause this. Those that are dropped together are now closed, and so is one that is deleted, replaced or popped as an item, a slice or an attribute. Without any limit, programs that work today would run out of fuel. |
| [Y1d](../bugs/Y1d-twins-of-decimals.md) | Y1's fix causes this. The agent no longer carries its strings, containers, decimals and dates, and a module that imports only `dataclasses` costs nothing. Running any other at the build would bring Y1 back. |
| [Y22d](../bugs/Y22d-search-paths-in-functions.md) | Y22's fix causes this. The build now looks into the directories that the function spells out, and those beside the main file. An agent has no files, and ignoring the directory would bring Y22 back. |
