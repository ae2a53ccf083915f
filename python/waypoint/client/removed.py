"""Which nodes have been removed, found out before the client shows its token to any.

A removed machine keeps its certificate, and an old `cluster.json` still lists it. So the client
first holds a *roll call*: it asks the nodes, with no token, and keeps that back until two have
answered. `crates/client/src/removed.rs` has the rules and their reasons.
"""

import queue
import random
import threading
import time
from collections.abc import Callable

from .directory import Node
from .errors import Problem, Silent, WrongCluster
from .forks import keep_from_children

FIRST_QUESTIONS = 8
QUESTIONS_MAX = 64
TICK_SECONDS = 0.2
ANSWERS_MAX = 3
ANSWER_TIMEOUT_SECONDS = 5.0
OPERATORS_WAIT_SECONDS = 1.0
LIFETIME_SECONDS = 1.0
RETRY_INTERVAL_SECONDS = 0.02
# A request waits no longer for a roll call, because its caller may have a timeout.
PATIENCE_SECONDS = 2.0

Ask = Callable[[Node], list[str]]
"""Gives the names of the nodes that one node knows to be removed."""


class _RollCall:
    def __init__(self, removed: set[str]) -> None:
        self.removed = set(removed)
        self.is_conclusive = False
        self.stands_until = float("inf")
        self.has_ended = threading.Event()
        self._answered: list[Node] = []
        self._failures: dict[Node, Problem] = {}
        self._surprise: Exception | None = None

    def hold(self, nodes: list[Node], ask: Ask, trusts_one: bool) -> None:
        try:
            self._gather(nodes, ask, trusts_one)
            needed = min(self._count_members(nodes), 1 if trusts_one else 2)
            self.is_conclusive = self._count_members(self._answered) >= needed
        finally:
            lifetime = LIFETIME_SECONDS if self.is_conclusive else RETRY_INTERVAL_SECONDS
            self.stands_until = time.monotonic() + lifetime
            self.has_ended.set()

    def judge(self, node: Node) -> None:
        if node.name in self.removed:
            raise Silent(f"{node.name} has been removed")
        if self.is_conclusive:
            return
        if self._surprise:
            raise self._surprise
        if node in self._answered:
            raise Silent(f"too few nodes answer to confirm that {node.name} has not been removed")
        failure = self._failures.get(node)
        if isinstance(failure, WrongCluster):
            raise WrongCluster(failure.message, failure.remedy)
        raise Silent(failure.message if failure else f"{node.name} does not answer")

    def _gather(self, nodes: list[Node], ask: Ask, trusts_one: bool) -> None:
        unasked = random.SystemRandom().sample(nodes, len(nodes))
        answers: queue.SimpleQueue[tuple[Node, list[str] | Exception]] = queue.SimpleQueue()
        wanted, started = min(ANSWERS_MAX, len(nodes) // 2 + 1), time.monotonic()
        at_once, asking = FIRST_QUESTIONS, 0

        def put_answer(node: Node) -> None:
            try:
                answers.put((node, ask(node)))
            except Problem as problem:
                # Its frames would keep the client alive.
                problem.__context__ = None
                answers.put((node, problem.with_traceback(None)))
            except Exception as error:  # noqa: BLE001 (`judge` raises it in the caller.)
                answers.put((node, error))

        while self._count_members(self._answered) < wanted and (unasked or asking):
            while unasked and asking < at_once:
                threading.Thread(target=put_answer, args=(unasked.pop(),), daemon=True).start()
                asking += 1
            try:
                self._note(*answers.get(timeout=TICK_SECONDS))
                asking -= 1
            except queue.Empty:
                at_once = min(2 * at_once, QUESTIONS_MAX)
            if trusts_one and time.monotonic() - started >= OPERATORS_WAIT_SECONDS:
                wanted = 1

    def _note(self, node: Node, answer: list[str] | Exception) -> None:
        if isinstance(answer, Problem):
            self._failures[node] = answer
        elif isinstance(answer, Exception):
            self._surprise = answer
        else:
            self.removed.update(answer)
            self._answered.append(node)

    def _count_members(self, nodes: list[Node]) -> int:
        return sum(node.name not in self.removed for node in nodes)


class Removals:
    def __init__(self, trusts_one: bool) -> None:
        self._trusts_one = trusts_one
        self.start_afresh()
        keep_from_children(self)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._latest: _RollCall | None = None

    def check(self, node: Node, nodes: list[Node], ask: Ask) -> None:
        """Raises unless this node may be shown the token."""
        if len(nodes) == 1:
            return
        with self._lock:
            latest = self._latest
            if latest is None or latest.stands_until < time.monotonic():
                latest = _RollCall(latest.removed if latest else set())
                arguments = (nodes, ask, self._trusts_one)
                threading.Thread(target=latest.hold, args=arguments, daemon=True).start()
                self._latest = latest
        if not latest.has_ended.wait(PATIENCE_SECONDS):
            raise Silent(f"too few nodes answer to confirm that {node.name} has not been removed")
        latest.judge(node)

    def renew(self) -> None:
        """Puts off the next roll call."""
        if (latest := self._latest) and latest.is_conclusive:
            latest.stands_until = time.monotonic() + LIFETIME_SECONDS
