# K8n. A wrong clock can keep a late replica from restoring an outcome (open)

**How it shows.** A launch returns at a home whose clock is a minute ahead. The home's nodes are killed, it is declared lost within that minute, and a node returns after it. The launch stays `PlaceLost`.
Its result used to reach only the files that the node sets aside.

Who found it was not recorded.

**Cause.** Replicas that are cut off may end a launch after it has been reported as lost, and that must not change the report ([K8c](K8c-a-replica-that-returns-late.md)). The times of day decide which came first.

**What is fixed.** The outcome that is not believed is no longer dropped. Its result, states and output become [leftovers](L6d-what-only-the-home-held.md), which `inspect --full` shows.

**Why the rest is open.** Take a second run, with right clocks. The launch begins a minute later, and the home's nodes are cut off at once. It is declared lost, and then they end the launch, and are killed.
The times in the replica's log are the same in both runs, and the nodes' monotonic clocks have not outlived them. The first run needs the result and the second needs the report. Nothing that the cluster stores
tells them apart. It would have to time each claim by its registrar's steady clock, and carry that age through loss recovery. That changes the rules of recovery, and was not built. Always believing the replica would break the second run, which needs no wrong clock.

**What was tried.** A place stamps its outcomes with the latest clock that its leader has heard of, so a clock at any neighbour can be the cause. We built a version that records a second offset, from the median of the
leader's own clock and the earliest and the latest that it has heard, and stamps outcomes and judgements with that. In transcripts, it restored the outcome if only the leader, or only a neighbour, was a minute ahead.
It did not if two were, so the test that is expected to fail still failed. And it broke a run in which every clock was right. A leader that has been paused reads its neighbours' clocks from old packets, so the median is
too early. With readings that were 95 s old, a launch that ended after it had been reported as lost was believed, and the report changed. That is worse than this bug, so the change was not kept.

**Why timing by steady clocks was not built.** We worked out what it needs. The home would store how long each launch took, by its steady clock. The registrar would store when it confirmed each claim, by its own,
and tell the stand-in each claim's age at the judgement. An outcome would be believed if the launch took less than that age. That adds a field to every claim, launch record and outcome, and a new fact to loss recovery, which a witness,
a successor and a second stand-in would each have to carry over to another clock. Nor would it be exact. A steady clock may leave out an outage ([K7](K7-wrong-clock-after-restart.md)), so a launch that ended after its report could seem short,
and change the report. And when all of a place's replicas have restarted, that clock is itself set from the time of day.

**Tests.** `an_outcome_that_is_not_believed_because_of_a_wrong_clock_is_kept`, in `transcripts/leftovers.rs`. The test after it is expected to fail.
