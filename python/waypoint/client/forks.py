"""What a forked process must not share with its parent.

Two processes in one session would give two writes one number, and the second would be taken for a
repeat. Two on one connection would read each other's answers. And a lock that another thread held
at the fork would stay held for ever. Ours are made again in the child. Those of OpenSSL, of the
resolver and of `import` cannot be, so a fork waits until no thread is inside those.
"""

import os
import threading
import time
from collections.abc import Iterator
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


def keep_from_children(state: Unshared) -> None:
    _UNSHARED.add(state)


@contextmanager
def between_forks() -> Iterator[None]:
    """For brief work that takes a lock which is not ours. Threads may do it side by side."""
    with _entrance:
        _inside.append(thread := threading.get_ident())
    try:
        yield
    finally:
        _inside.remove(thread)


def _before_fork() -> None:
    _entrance.acquire()
    deadline = time.monotonic() + PATIENCE_SECONDS
    while set(_inside) - {threading.get_ident()} and time.monotonic() < deadline:
        time.sleep(0.001)


def _after_fork() -> None:
    _inside[:] = [thread for thread in _inside if thread == threading.get_ident()]
    _entrance.release()
    for state in _UNSHARED:
        state.start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_before_fork, after_in_parent=_entrance.release, after_in_child=_after_fork
    )
