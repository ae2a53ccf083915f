"""Which nodes have been removed, found out before the client shows its token to any.

A removed machine keeps its certificate, and an old `cluster.json` still lists it. So the client
first asks a few nodes, with no token. A removal is final, so the word of any one is enough.
"""

import queue
import random
import threading
import time
from collections.abc import Callable

from .directory import Node

QUESTIONS_MAX = 8
ANSWERS_MAX = 3
TIMEOUT_SECONDS = 1.0


def find_removed(nodes: list[Node], ask: Callable[[Node], list[str] | None]) -> set[str]:
    """`ask` gives the names of the nodes that one node knows to be removed, if it answers."""
    removed: set[str] = set()
    if len(nodes) < 2:
        return removed
    unasked = random.SystemRandom().sample(nodes, len(nodes))
    answers: queue.SimpleQueue[list[str] | None] = queue.SimpleQueue()
    wanted, asking = min(ANSWERS_MAX, len(nodes) // 2 + 1), 0
    deadline = time.monotonic() + TIMEOUT_SECONDS

    def put_answer(node: Node) -> None:
        answers.put(ask(node))

    while wanted and (unasked or asking):
        while unasked and asking < QUESTIONS_MAX:
            threading.Thread(target=put_answer, args=(unasked.pop(),), daemon=True).start()
            asking += 1
        try:
            names = answers.get(timeout=max(0.0, deadline - time.monotonic()))
        except queue.Empty:
            break
        asking -= 1
        if names is not None:
            removed.update(names)
            wanted -= 1
    return removed
