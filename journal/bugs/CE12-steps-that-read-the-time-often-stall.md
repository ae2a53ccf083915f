# CE12. Steps that read the time thousands of times stall their place.

100 agents took 20 steps each at one place, and a sixth of those steps read the time 3,000 times. The launch had not ended after 100 s. Release 0.4, whose clock stands still within a step, takes 0.4 s.

**Found by** an independent tester (a model), who saw such steps take 12 times as long as in 0.4. We met the stall when we measured that.

**Cause,** from reading the code. No ticket was wider than 1 ms, so such a step outran every ticket, and its claim failed whenever a later step had been recorded. All the steps that had failed then ran again at once. Each attempt used up microseconds of the place, which put its time so far ahead that the next attempts failed too.

**Fix.** [Decision 1165](../decisions/1165-wide-steps-take-turns.md): such steps run again one after another, with tickets as wide as they need.

**Test.** `transcripts/readings.rs`: `many_steps_that_read_thousands_of_times_take_little_more_than_those_times`.

**Cost.** A step that reads the time over 64 times, and must run again, waits for the others of its kind. A place still gives only a million readings a second.
