# CE3. Two ordinary steps of a place read the same times.

Fifty agents came from a host whose clock was a second ahead. Each read `now()` 20 times, and stored rows under those times after a `sleep(0)`. Of 1,000 rows, 400 were left, with no error.
The reference promises that the time makes a key that is unique at its place, and neither of its exceptions applies.

With equal clocks, 6 of 6,000 steps shared times on an overloaded machine, where some steps read the time 30,000 times. That probably has the same cause, since such steps put a place's time ahead of its host's.

**Found by** an independent tester (a model).

**Cause.** An agent that is over 10 ms ahead gets a ticket outside the line. `note_readings` (`place/src/step/clock.rs`) cuts such a step's readings to its ticket, so it claims no span, although the agent has seen the later times. Release 0.4 kept 200 of the rows.

**Fix.** Readings are no longer cut. A step that outruns a ticket which is ahead gets no span, and waits until the place has caught up, as one that writes already did.
The converse was open too: an ordinary step could claim a span over the times that such a visitor had read. `Spans` now keeps those until the place has passed them.
At first a step of over 1,000 readings was exempt from that, since a stream of visitors might never leave it room. Three of 6,000 such steps then shared times on one host, because they put agents ahead of their own place. Now no step is exempt, and visitors wait while such a step looks for room.
A leader that takes its clock to have been put back also keeps the tickets and the times that are ahead, which its floor does not cover.

**Test.** `transcripts/readings.rs`: `visitors_from_a_host_that_is_ahead_share_no_time` and `a_step_that_reads_thousands_of_times_finds_room_among_such_visitors`. From outside: `shared_times:from-a-clock-that-is-ahead` in `tests/cases/`.

**Cost.** Such a visitor may wait up to 2 s, until tickets have widened. So may any visitor that reads the time, and a step of over 1,000 readings, when those meet.
