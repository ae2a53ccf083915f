"""What a forked process must not share with its parent.

Two processes in one session would give two writes one number, and the second would be taken for a
repeat. Two on one connection would read each other's answers. And a lock that another thread held
at the fork would stay held for ever.
"""

import os
from typing import Protocol
from weakref import WeakSet


class Unshared(Protocol):
    def start_afresh(self) -> None: ...


_UNSHARED: WeakSet[Unshared] = WeakSet()


def keep_from_children(state: Unshared) -> None:
    _UNSHARED.add(state)


def _after_fork() -> None:
    for state in _UNSHARED:
        state.start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
