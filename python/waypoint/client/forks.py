"""What a forked process must not share with its parent.

Two processes in one session would give two writes one number, and the second would be taken for a
repeat. Two on one connection would read each other's answers. And a lock that another thread held
at the fork would stay held for ever. Ours are made again in the child. Those of OpenSSL, of the
resolver and of `import` cannot be, so a fork waits until no thread is inside those.

A thread that has used OpenSSL enters it once more as it ends, after its last line of Python and
after `join` has returned. So a fork also waits until the system has no such thread left.
"""

import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Protocol
from weakref import WeakSet


class Unshared(Protocol):
    def start_afresh(self) -> None: ...


_UNSHARED: WeakSet[Unshared] = WeakSet()

# A thread that does not leave by then may be waiting for the one that forks.
PATIENCE_SECONDS = 30.0
# A fork holds this. It is reentrant, because a signal's handler may fork.
_entrance = threading.RLock()
# The id of a thread, for each time that it has entered.
_inside: list[int] = []
# When each ending thread left Python, by the system's id for it.
_ending: dict[int, float] = {}
_this_thread = threading.local()


class _Farewell:
    """Python drops it when the thread that made it ends."""

    def __init__(self) -> None:
        self._thread = threading.get_ident()

    # The defaults outlive the module's globals.
    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # A forked child drops those of all the threads that it lacks.
        if not is_finalizing() and self._thread == threading.get_ident():
            with _entrance:
                _forget_ended_threads()
                _ending[threading.get_native_id()] = time.monotonic()


def keep_from_children(state: Unshared) -> None:
    _UNSHARED.add(state)


@contextmanager
def between_forks() -> Iterator[None]:
    """For brief work that takes a lock which is not ours. Threads may do it side by side."""
    if not hasattr(_this_thread, "farewell"):
        _this_thread.farewell = _Farewell()
    with _entrance:
        _inside.append(thread := threading.get_ident())
    try:
        yield
    finally:
        _inside.remove(thread)


def _forget_ended_threads() -> None:
    for thread, since in list(_ending.items()):
        # In time, the system gives the id to another thread.
        is_overdue = time.monotonic() - since > PATIENCE_SECONDS
        if is_overdue or not os.path.exists(f"/proc/self/task/{thread}"):
            _ending.pop(thread, None)


def _is_another_thread_inside() -> bool:
    _forget_ended_threads()
    return bool(set(_inside) - {threading.get_ident()} or set(_ending) - {threading.get_native_id()})


def _before_fork() -> None:
    _entrance.acquire()
    deadline = time.monotonic() + PATIENCE_SECONDS
    while _is_another_thread_inside() and time.monotonic() < deadline:
        time.sleep(0.001)


def _after_fork() -> None:
    _inside[:] = [thread for thread in _inside if thread == threading.get_ident()]
    _ending.clear()
    _entrance.release()
    for state in _UNSHARED:
        state.start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_before_fork, after_in_parent=_entrance.release, after_in_child=_after_fork
    )
