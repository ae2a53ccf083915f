# KB26. A schedule's alarms could be silent

**How it showed.** Making up for an old night cleared last night's alarm. A night that never ended paged nobody without `--late-after`. The gauges vanished with the keeper.

A review of the known issues (by a model) found it.

**The cause.** The alarm went by the last tick to end, lateness had no default, and no rule looked for missing gauges.

**The fix.** A success clears the alarm only if the latest tick by its time is done. A tick is late by default once the next is due. `WaypointSchedulesStopped` fires when no node has `waypoint_schedule_names`. [Decision 1230](../decisions/1230-another-registry-takes-over-the-schedules.md) has another registry take over from a keeper that is down.

**The tests.** `the_alarm_goes_by_the_latest_tick_and_one_is_late_once_the_next_is_due`, in `crates/schedule/src/tests.rs`. A case in `tests/monitoring/alerts.yml`.

**What it cost.** A schedule whose ticks are meant to overlap needs `--late-after`.
