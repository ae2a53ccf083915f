"""Loads that each try one feature, beside all the others.

Each module has `keep_running(clerks, stop)`, which applies the load, `judge(events, check, timeline)`, which reads
its part of the history, and `falsehoods(events)`, which the judge must catch (see `doctor.py`).
"""

from . import (
    archive,
    batches,
    calls,
    chronicles,
    crowds,
    cursors,
    databases,
    deadlines,
    drops,
    finding,
    growers,
    holds,
    ledger,
    mistakes,
    nights,
    repairs,
    riddles,
    roles,
    rollout,
    schedules,
    scripts,
    sends,
    sheets,
    tides,
)

__all__ = ["ALL", "EXTRA", "SHARING", "batches", "finding", "nights", "schedules"]

SHARING = [archive, calls, crowds, databases, growers, holds, ledger, roles, rollout, sends, tides]
# The requests behind past bugs. Only some profiles add them, since they would slow the others' batches.
EXTRA = [chronicles, cursors, drops, mistakes, repairs, riddles, scripts, sheets]
ALL = [*SHARING, *EXTRA, deadlines, finding, nights, schedules]
