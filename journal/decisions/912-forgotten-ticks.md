# The names of forgotten ticks

**The problem.** Every place keeps each forgotten name for ever. A schedule that ticks each minute forgets a million names a year, with its plans', at about 70 bytes each in every place's header.

| option | room for a year | why not |
|---|---|---|
| A watermark: every tick of the schedule before T is forgotten | one name | It refuses names that were never used, so `run --at` could not make up for a skipped night. It would also forget an old batch that is held, or that somebody else has made. |
| A range with its cron expression and zone | one name | What a place's state means would depend on the binary's time zone database. |
| **Runs of evenly spaced ticks** | one name, and two more for a daily tick in a zone with summer time | Chosen. The set stays exact. |

An uneven schedule is not constant: one for weekdays adds a run each week. That is about 3 KB a year.

The set has no field for options, and travels in letters. So runs are stored among its numbered ranges, under keys that no numbered name can have, and only from format 15 on.
