"""Reporting as a launcher, so that a reader of results knows whether a batch is whole.

A launcher reports that it has begun, again every second, and once more when it has finished. Its
last report also names the unfinished launchers of its name that it found at the start, which it
thereby replaces. If it hears that it has itself been replaced, it begins its next attempt.

A shorter input must not pass for a repeat of a longer one. Places take a launcher for replaced only
if a repeat has named an attempt as high as any that they have seen of it. So an attempt's low bits
count the launches that have been read, and its high bits, its *round*, rise with each replacement.
"""

import contextlib
import itertools
import queue
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, Self, TypeVar

from .directory import Node
from .errors import LeaseExpired, Problem, Silent, is_transient
from .fingerprints import Fingerprints
from .nodes import Nodes, Request
from .route import Route, chance
from .values import batch_path, dump

BEAT_SECONDS = 1.0
# A report that has not succeeded by then is sent to another node as well. The interval doubles, up
# to `BEAT_SECONDS`.
FIRST_HEDGE_SECONDS = 0.05
TIMEOUT_SECONDS = 2.0
# A launcher that cannot report its failure in this time is left to fall silent.
FAILURE_SECONDS_MAX = 2.0
# How long a repeat waits for every place to say how far its namesakes had got.
COMPARISON_SECONDS_MAX = 5.0
ROUND = 1 << 24
# Nothing replaces this one.
ATTEMPT_MAX = (1 << 32) - 1

Answer = TypeVar("Answer")

Standing = dict[str, Any]


class Reporter:
    """Keeps readers waiting until its block ends, and lets them succeed if it ends normally."""

    def __init__(self, nodes: Nodes, batch: str, name: str | None, first_id: str | None) -> None:
        self._nodes = nodes
        self._batch = batch
        self._path = batch_path(batch, "launchers")
        self._id = secrets.token_hex(8)
        self._name = name or first_id
        self._is_named_by_caller = name is not None
        self._read = Fingerprints()
        self._takes_fingerprints = False
        self._replaces: list[dict[str, Any]] = []
        self._beats = itertools.count(1)
        self._ended = threading.Event()
        # It guards all that follows.
        self._lock = threading.Lock()
        self._attempt = ROUND
        # The attempts that this launcher may replace if it finishes.
        self._namesakes: list[dict[str, Any]] | None = None
        # How many of its requests may have launched something.
        self._effective_requests = 0

    def __enter__(self) -> Self:
        threading.Thread(target=self._beat, daemon=True).start()
        return self

    def __exit__(self, failure: type[BaseException] | None, *details: object) -> None:
        if failure is None:
            return self._finish()
        self._ended.set()
        # A launcher that is stopped, as by Ctrl-C, must not wait for the cluster.
        if issubclass(failure, Exception):
            self._fail()

    def begin_with(self, id: str) -> None:
        """Returns once the cluster has the launcher's name, which is this id unless it has one."""
        self._name = self._name or id
        self._report("sending")

    def note_read(self, id: str) -> None:
        self._read.add(id, self._must_compare())

    def tag(self) -> dict[str, Any]:
        attempt = self._attempt
        attempt = max(attempt, _with_count(attempt, self._read.count()))
        tag = {"id": self._id, "name": self._name, "attempt": attempt}
        if self._takes_fingerprints and tag["name"] is not None:
            tag["fingerprint"] = self._read.latest()
        return tag

    @contextlib.contextmanager
    def launching(self) -> Iterator[None]:
        """For each request with launches, which counts unless it is refused whole."""
        with self._lock:
            self._effective_requests += 1
        try:
            yield
        except Problem as problem:
            with self._lock:
                self._effective_requests -= not is_transient(problem)
            raise

    def _finish(self) -> None:
        try:
            if self._name is not None and self._namesakes is None:
                self._report("sending")
            self._replaces = self._find_replaced()
            self._report("finished")
        finally:
            self._ended.set()

    def _must_compare(self) -> bool:
        return bool(self._namesakes) and not self._is_named_by_caller

    def _find_replaced(self) -> list[dict[str, Any]]:
        namesakes = self._namesakes or []
        counts = self._compare() if self._must_compare() else {it["id"]: ROUND for it in namesakes}
        return [
            it | {"attempt": _replaced(it["attempt"], launches)}
            for it in namesakes
            if (launches := counts.get(it["id"])) is not None
        ]

    def _compare(self) -> dict[str, int | None]:
        """For each unfinished launcher, how many of its launches this one is known to repeat.

        One that was killed has sent launches since its last report, of which only other places
        know. So if a place is silent, none is repeated. Of one without a fingerprint, only the
        first id is known.
        """
        request = Request("POST", batch_path(self._batch, "settle"), b"{}")

        def settle_at(node: Node) -> Any:
            with self._nodes.send(node, request, COMPARISON_SECONDS_MAX) as response:
                return response.whole()

        # The time is meant for a silent place, so nodes that are cut off must not use it up.
        settlement = self._ask_ever_more(settle_at, time.monotonic() + COMPARISON_SECONDS_MAX)
        if settlement is None:
            return {}
        return {
            it["id"]: self._read.length_of_prefix(it["fingerprint"]) if "fingerprint" in it else 1
            for it in settlement["launchers"]["unfinished"]
        }

    def _fail(self) -> None:
        deadline = time.monotonic() + FAILURE_SECONDS_MAX
        standing = self._hedge("failed", deadline)
        has_left_a_mark = self._effective_requests or self._is_named_by_caller
        # A mistake such as a syntax error creates no batch.
        if standing and standing["is_alone"] and not has_left_a_mark:
            self._hedge("withdrawn", deadline)

    def _beat(self) -> None:
        while not self._ended.is_set():
            standing = self._hedge("sending")
            if standing:
                # A roll call can take longer than readers wait for a beat.
                self._nodes.rest_for(BEAT_SECONDS)
            if not (standing and standing["is_replaced"]):
                self._ended.wait(BEAT_SECONDS)

    def _report(self, state: str) -> Standing:
        """Like any other call, it waits out failures and raises what no retry would mend."""
        tag = self.tag()
        standing: Standing = Route(self._nodes).call(self._request(tag, state))
        self._note(tag, standing)
        if standing["is_closed"]:
            raise LeaseExpired(
                "this launcher has been closed, by `waypoint close` or because it was silent after "
                "a repeat of it had finished or its batch was cancelled",
                "repeat the launch, and then read the results again",
            )
        return standing

    def _hedge(self, state: str, deadline: float | None = None) -> Standing | None:
        return self._ask_ever_more(lambda node: self._try_at(node, state), deadline)

    def _try_at(self, node: Node, state: str) -> Standing:
        tag = self.tag()
        with self._nodes.send(node, self._request(tag, state), TIMEOUT_SECONDS) as response:
            standing: Standing = response.whole()
        self._note(tag, standing)
        return standing

    def _ask_ever_more(self, ask: Callable[[Node], Answer], deadline: float | None) -> Answer | None:
        """Asks ever more nodes until one answers, or until the deadline or else the block's end."""
        nodes = self._nodes
        candidates = chance.sample(nodes.map_cache.nodes, len(nodes.map_cache.nodes))
        candidates.sort(key=nodes.seems_alive, reverse=True)
        answers: queue.SimpleQueue[Problem | Answer] = queue.SimpleQueue()

        def try_at(node: Node) -> None:
            try:
                answers.put(ask(node))
            except Problem as problem:
                answers.put(problem)

        interval = FIRST_HEDGE_SECONDS
        for tried, node in enumerate(itertools.cycle(candidates), 1):
            if self._ended.is_set() if deadline is None else time.monotonic() > deadline:
                break
            threading.Thread(target=try_at, args=(node,), daemon=True).start()
            due = time.monotonic() + interval
            try:
                while True:
                    answer = answers.get(timeout=max(0, due - time.monotonic()))
                    if not isinstance(answer, Problem):
                        return answer
                    # The launches will report an error such as a wrong token.
                    if not is_transient(answer):
                        return None
                    # A dead node must cost no interval, until all have been tried.
                    if isinstance(answer, Silent) and tried < len(candidates):
                        break
            except queue.Empty:
                interval = min(2 * interval, BEAT_SECONDS)
        return None

    def _request(self, tag: dict[str, Any], state: str) -> Request:
        replaces = self._replaces if state == "finished" else []
        # Each try has a new beat, so that readers see progress even if no answer gets back.
        report = {"launcher": tag, "beat": next(self._beats), "state": state}
        return Request("POST", self._path, dump(report | {"replaces": replaces}))

    def _note(self, tag: dict[str, Any], standing: Standing) -> None:
        with self._lock:
            self._takes_fingerprints |= "fingerprints" in standing
            if tag["name"] is not None and self._namesakes is None:
                self._namesakes = standing["namesakes"]
            if standing["is_replaced"]:
                self._attempt = max(self._attempt, min(tag["attempt"] + ROUND, ATTEMPT_MAX))


def _replaced(noted: int, launches: int) -> int:
    """The highest attempt of a namesake that is replaced by repeating so many of its launches."""
    # Such a launcher does not count its launches.
    if noted < ROUND:
        return noted
    return min(_with_count(noted, launches), ATTEMPT_MAX - 1)


def _with_count(attempt: int, launches: int) -> int:
    return attempt - attempt % ROUND + min(launches, ROUND - 1)
