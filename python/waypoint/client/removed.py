"""Which nodes have been removed, found out before the client shows its token to any.

A removed machine keeps its certificate, and an old `cluster.json` still lists it. So the client
first holds a *roll call*: it asks the nodes, with no token, and keeps that back until two have
answered, or one has long been the only one. `crates/client/src/removed.rs` has the rules and their
reasons.
"""

import queue
import random
import threading
import time
from collections import Counter
from collections.abc import Callable

from .directory import Node
from .errors import Problem, Silent, WrongCluster
from .forks import keep_from_children

FIRST_QUESTIONS = 8
QUESTIONS_MAX = 64
TICK_SECONDS = 0.2
ANSWERS_MAX = 3
ANSWER_TIMEOUT_SECONDS = 5.0
MAJORITY_WAIT_SECONDS = 1.0
LONE_WAIT_SECONDS = 15.0
LIFETIME_SECONDS = 1.0
RETRY_INTERVAL_SECONDS = 0.02
# A request waits no longer for a roll call, because its caller may have a timeout.
PATIENCE_SECONDS = 2.0

Ask = Callable[[Node], list[str]]
"""Gives the names of the nodes that one node knows to be removed."""


class _RollCall:
    def __init__(self, removed: set[str], witnesses: list[Node], alone_for: float) -> None:
        self.removed = set(removed)
        self._witnesses = witnesses
        self._alone_for = alone_for
        self.is_conclusive = False
        self.stands_until = float("inf")
        self.has_ended = threading.Event()
        self._answered: list[Node] = []
        self._failures: dict[Node, Problem] = {}
        self._surprise: Exception | None = None

    def successor(self) -> "_RollCall":
        alone_for = self._alone_for
        if alone_for:
            rest = RETRY_INTERVAL_SECONDS + time.monotonic() - self.stands_until
            alone_for += min(LIFETIME_SECONDS, rest)
        return _RollCall(self.removed, self._witnesses, alone_for)

    def hold(self, nodes: list[Node], ask: Ask, trusts_one: bool) -> None:
        try:
            started = time.monotonic()
            self._gather(nodes, ask, trusts_one)
            answered, waited = self._members(self._answered), time.monotonic() - started
            needed = min(len(self._members(nodes)), self._needed(trusts_one, waited))
            self.is_conclusive = len(answered) >= needed or self._have_witnesses_answered()
            is_alone = len(answered) == 1 and not self.is_conclusive
            self._alone_for = self._alone_for + waited if is_alone else 0.0
            if self.is_conclusive:
                self._witnesses = answered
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

    def lone_node(self) -> Node | None:
        answered = self._members(self._answered)
        return answered[0] if len(answered) == 1 and not self.is_conclusive else None

    def _needed(self, trusts_one: bool, waited: float) -> int:
        return 1 if trusts_one or self._alone_for + waited >= LONE_WAIT_SECONDS else 2

    def _have_witnesses_answered(self) -> bool:
        answered = self._members(self._answered)
        return bool(self._witnesses) and all(node in answered for node in self._witnesses)

    def _has_heard_enough(self, majority: int, trusts_one: bool, waited: float) -> bool:
        answers = len(self._members(self._answered))
        return (
            answers >= majority
            or (waited >= TICK_SECONDS and self._have_witnesses_answered())
            or (waited >= MAJORITY_WAIT_SECONDS and answers >= self._needed(trusts_one, waited))
        )

    def _gather(self, nodes: list[Node], ask: Ask, trusts_one: bool) -> None:
        unasked = sorted(_across_regions(nodes), key=lambda it: it not in self._witnesses)
        answers: queue.SimpleQueue[tuple[Node, list[str] | Exception]] = queue.SimpleQueue()
        majority, started = min(ANSWERS_MAX, len(nodes) // 2 + 1), time.monotonic()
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

        while unasked or asking:
            while unasked and asking < at_once:
                threading.Thread(target=put_answer, args=(unasked.pop(0),), daemon=True).start()
                asking += 1
            try:
                self._note(*answers.get(timeout=TICK_SECONDS))
                asking -= 1
            except queue.Empty:
                at_once = min(2 * at_once, QUESTIONS_MAX)
            if self._has_heard_enough(majority, trusts_one, time.monotonic() - started):
                return

    def _note(self, node: Node, answer: list[str] | Exception) -> None:
        if isinstance(answer, Problem):
            self._failures[node] = answer
        elif isinstance(answer, Exception):
            self._surprise = answer
        else:
            self.removed.update(answer)
            self._answered.append(node)

    def _members(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if node.name not in self.removed]


def _across_regions(nodes: list[Node]) -> list[Node]:
    """Takes a random node of each region in turn."""
    counts: Counter[str | None] = Counter()

    def rank(node: Node) -> int:
        counts[node.region] += 1
        return counts[node.region]

    return sorted(random.SystemRandom().sample(nodes, len(nodes)), key=rank)


class Removals:
    def __init__(self, trusts_one: bool) -> None:
        self._trusts_one = trusts_one
        self._first_witnesses: list[Node] = []
        self.start_afresh()
        keep_from_children(self)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._latest: _RollCall | None = None

    def check(self, node: Node, nodes: list[Node], ask: Ask) -> None:
        """Raises unless this node may be shown the token."""
        if len(nodes) == 1:
            self._first_witnesses = nodes
            return
        with self._lock:
            latest = self._latest
            if latest is None or latest.stands_until < time.monotonic():
                latest = latest.successor() if latest else _RollCall(set(), self._first_witnesses, 0.0)
                arguments = (nodes, ask, self._trusts_one)
                threading.Thread(target=latest.hold, args=arguments, daemon=True).start()
                self._latest = latest
        if not latest.has_ended.wait(PATIENCE_SECONDS):
            raise Silent(f"too few nodes answer to confirm that {node.name} has not been removed")
        latest.judge(node)

    def renew(self, rest_seconds: float = 0.0) -> None:
        """Puts off the next roll call, for a client that will ask again after this rest."""
        if (latest := self._latest) and latest.is_conclusive:
            due = time.monotonic() + rest_seconds + LIFETIME_SECONDS
            latest.stands_until = max(latest.stands_until, due)

    def lone_node(self) -> Node | None:
        """A node that has answered, and from which the token is kept for want of a second."""
        return self._latest.lone_node() if self._latest else None
