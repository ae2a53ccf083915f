# DA10. The ticks of a backlog race each other for their leave

**How it showed.** In a load under faults, schedules that ticked every second with `--overlap allow` fell minutes behind, and `schedule pause` took from 64 s to over 150 s.
With no other load, a schedule that ticks every minute came back from an outage of four hours. Its 240 ticks took 20 to 22 s of the nodes' CPU, and `schedule set` took 20 to 94 s meanwhile. The machine was busy.
Release 0.4 took 0.8 to 4.4 s of CPU, the build before the fix of [CD5](CD5-a-tick-starts-after-pause-or-delete.md) 0.9 s, and this one 0.7 s before `finalize`. No answer was wrong.

**Found by** an independent tester (a model).

**Cause.** By the code: `decide` now changes the schedule, and `begin_tick`, in `crates/server/src/http/schedules/tick.rs`, stores that without the lock `Tended::turn`. Up to 256 ticks write the whole schedule at once, one wins, and all others read it and write again. A command's write has to win the same race.

**Fix.** `begin_tick` belongs to `Tended`, and writes in turn like every other change of the driver. So a command races with one writer.

**Cost.** The ticks of a backlog get their leave one after another. Each still writes the whole schedule three times, where release 0.4 wrote it twice.
On a busy machine the 240 ticks then took 4.2 s of CPU, and `schedule set` 1.5 s.

**Test.** `tick_backlogs:four-hours` in `tests/cases/` compares the CPU of 240 ticks with that of 15. Its control is not finalized.
