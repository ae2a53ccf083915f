"""Which nodes have been removed, found out before the client shows its token to any.

A removed machine keeps its certificate and the hashes of older tokens, and an old `cluster.json`
still lists it. So the client first holds a *roll call*: it asks the nodes, with no token.
`crates/client/src/removed.rs` has the rules and their reasons.
"""

import queue
import random
import threading
import time
from collections import Counter
from collections.abc import Callable

from .directory import Node
from .errors import Problem, Silent, Unavailable, WrongCluster
from .forks import keep_from_children

FIRST_QUESTIONS = 8
QUESTIONS_MAX = 64
TICK_SECONDS = 0.2
ANSWERS_MAX = 3
ANSWER_TIMEOUT_SECONDS = 5.0
MAJORITY_WAIT_SECONDS = 1.0
LIFETIME_SECONDS = 1.0
RETRY_INTERVAL_SECONDS = 0.02
# A request waits no longer for a roll call, because its caller may have a timeout.
PATIENCE_SECONDS = 2.0

Ask = Callable[[Node], list[str]]
"""Gives the names of the nodes that one node knows to be removed."""


class _RollCall:
    def __init__(self, nodes: list[Node], needed: int, earlier: "_RollCall | None") -> None:
        self._nodes = nodes
        self.needed = needed
        """How many answers it waits for, even after `MAJORITY_WAIT_SECONDS`."""
        self._removed: set[str] = set(earlier._removed) if earlier else set()
        self._witnesses: list[Node] = earlier._witnesses if earlier else []
        self.stands_until = float("inf")
        self.has_ended = threading.Event()
        self._answered: list[Node] = []
        self._failures: dict[Node, Problem] = {}
        self._surprise: Exception | None = None

    def hold(self, ask: Ask) -> None:
        lifetime = RETRY_INTERVAL_SECONDS
        try:
            self._gather(self._nodes, ask)
            if self.has_answers(self.needed):
                self._witnesses, lifetime = self._members(self._answered), LIFETIME_SECONDS
        finally:
            self.stands_until = time.monotonic() + lifetime
            self.has_ended.set()

    def has_answers(self, count: int) -> bool:
        """Whether so many members have answered, or all."""
        answers = len(self._members(self._answered))
        return answers >= count or 0 < answers == len(self._members(self._nodes))

    def is_conclusive(self) -> bool:
        return self.has_ended.is_set() and self.has_answers(self.needed)

    def has_lapsed(self, needed: int) -> bool:
        is_too_weak = self.needed < needed and not self.has_answers(needed)
        return self.stands_until < time.monotonic() or (is_too_weak and self.has_ended.is_set())

    def judge(self, node: Node, needed: int) -> None:
        if node.name in self._removed:
            raise Silent(f"{node.name} has been removed")
        if self.has_answers(needed):
            return
        if self._surprise:
            raise self._surprise
        if node in self._answered:
            raise Unavailable(
                f"only {node.name} answers, and as a node of release 0.3 it cannot show that it "
                "has not been removed",
                "start another node, upgrade this one, or use operator.token in the directory "
                "that has ca.key",
            )
        failure = self._failures.get(node)
        if isinstance(failure, WrongCluster):
            raise WrongCluster(failure.message, failure.remedy)
        raise Silent(failure.message if failure else f"{node.name} does not answer")

    def _have_witnesses_answered(self) -> bool:
        answered = self._members(self._answered)
        return bool(self._witnesses) and all(node in answered for node in self._witnesses)

    def _has_heard_enough(self, majority: int, waited: float) -> bool:
        longest = TICK_SECONDS if self._have_witnesses_answered() else MAJORITY_WAIT_SECONDS
        has_majority = len(self._members(self._answered)) >= majority
        return has_majority or (waited >= longest and self.has_answers(self.needed))

    def _gather(self, nodes: list[Node], ask: Ask) -> None:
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
            if self._has_heard_enough(majority, time.monotonic() - started):
                return

    def _note(self, node: Node, answer: list[str] | Exception) -> None:
        if isinstance(answer, Problem):
            self._failures[node] = answer
        elif isinstance(answer, Exception):
            self._surprise = answer
        else:
            self._removed.update(answer)
            self._answered.append(node)

    def _members(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if node.name not in self._removed]


def _across_regions(nodes: list[Node]) -> list[Node]:
    """Takes a random node of each region in turn."""
    counts: Counter[str | None] = Counter()

    def rank(node: Node) -> int:
        counts[node.region] += 1
        return counts[node.region]

    return sorted(random.SystemRandom().sample(nodes, len(nodes)), key=rank)


class Removals:
    def __init__(self) -> None:
        self.start_afresh()
        keep_from_children(self)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._latest: _RollCall | None = None

    def check(self, node: Node, needed: int, nodes: list[Node], ask: Ask) -> None:
        """Raises if this node has been removed, or if fewer than `needed` nodes answer."""
        if len(nodes) == 1:
            return
        with self._lock:
            latest = self._latest
            if latest is None or latest.has_lapsed(needed):
                latest = _RollCall(nodes, needed, latest)
                threading.Thread(target=latest.hold, args=(ask,), daemon=True).start()
                self._latest = latest
        if not latest.has_ended.wait(PATIENCE_SECONDS) and not latest.has_answers(1):
            raise Silent(f"too few nodes answer to confirm that {node.name} has not been removed")
        latest.judge(node, needed)

    def renew(self, rest_seconds: float = 0.0) -> None:
        """Puts off the next roll call, for a client that will ask again after this rest."""
        if (latest := self._latest) and latest.is_conclusive():
            due = time.monotonic() + rest_seconds + LIFETIME_SECONDS
            latest.stands_until = max(latest.stands_until, due)
