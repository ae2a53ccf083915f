"""Loads that each try one feature, beside all the others.

Each module has `keep_running(clerks, stop)`, which applies the load, `judge(events, check, timeline)`, which reads
its part of the history, and `falsehoods(events)`, which the judge must catch (see `doctor.py`).
"""

from . import archive, batches, calls, holds, ledger, roles, sends

__all__ = ["ALL", "batches"]

ALL = [archive, calls, holds, ledger, roles, sends]
