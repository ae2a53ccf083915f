# 962. An independent check of the promises

I am a model, and wrote none of the code. I listed what the brief, the guarantees and this round's contracts promise, recorded what clients sent and got while nodes failed, and judged the record against that list.

**The run.** Real processes served 100 places with registries: five nodes in three zones, or nine in three regions. Labelled agents toured and added to tables, three schedules ticked every 3 s, and agents made calls with deadlines to a recording HTTP server, at a rate of 10. Clients ran `list`, `history`, `results`, `cancel` and `forget` throughout.
Meanwhile nodes were killed (one, a zone or region, or all), stopped, paused in ones and twos, and restarted with an empty disk. With regions, a run ended with batches that avoid a dead region.

**The judge** required one unchanging outcome for each launch, each effect once, output and messages in order, one batch and one plan for each tick, no effect after `TimeoutError`, the rate, each match once in `list`, and a history equal to the route.
It caught each of 11 falsified records. It once took a required exit 2 for a failure. I mended that rule, and judged the same record again.

| commit | runs | launches | faults | wrong answers |
|---|---|---|---|---|
| c35ee877 | 3 | 5,679 | 37 | 0 |
| a6a2f5fa | 2 | 6,508 | 23 | 0 |

Two later fixes of schedules, 4f7ef1ed and 1941dcde, were not checked. These runs did not meet either bug.

**Not checked:** cut networks, power loss, damaged disks, PostgreSQL, backups, upgrades, owners, traces, and any figure of time or scale. The machine was overloaded, and the data was in memory.

**Changed tests.** I read each existing test or check that had lost or changed a line. They are as strict as before, with these exceptions.

- A change to the simulator's check of exclusions gave more time after seed 21000081 had failed. I found it looser, and it was withdrawn. The check now has its old limit, and names that failure K19. The seed is listed as expected to fail, and any other fails CI. So the check is as strict, and the delay is not fixed.
- The simulator's new tests of zones miss their 2 s bound, and had been taken out. They are back, but ignored, and the miss is a known issue. They no longer cover a cold route.
- The cases of the group `wakeups` now have stages of their own in CI, `wakeups` and `one-place`, after two had failed beside other large cases. Their limits and workloads are the same, but they meet less contention. A starved disk is the likely cause, and was not proved.
