# K18. A burst of launches reaches a slow place before it reports its backlog

**This is open.** No answer is wrong. The agents queue at the slow place, and not at their home.

**How it showed.** A review found that 27e3ad2e had eased a test: one burst of 3,000 launches became paced waves, and half of them could reach the slow place, not a third. With the burst restored, 2,600 do.

**The cause.** A place measures how fast it takes steps for 200 ms before it reports [a backlog](../decisions/472-backlogs.md). The simulated home sends about 350 agents every 10 ms.

**What was tried.** We let a place estimate its rate from the time so far, until its first measurement is complete. Then 1,031 to 1,162 arrived, in 30 ms, which is still over a third.
We did not keep that. It would also slow launches whenever a busy place is held up for 30 ms, and we did not measure what that costs a night.

**The test.** `most_of_one_burst_of_launches_stays_at_its_home_too`, in `sim/src/regressions/backlogs.rs`, is expected to fail.
