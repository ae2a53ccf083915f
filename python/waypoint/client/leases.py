"""Leases, by which a reader of results knows that a launcher is still sending.

A launcher writes its lease before it reads any input, again every second, and once more when it
ends. A reader polls the batch's leases, and gives one up when its number has stopped rising. The
reader keeps that time itself, and leaves out outages, during which no launcher could renew.
"""

import itertools
import random
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from .directory import Node
from .errors import Problem, is_transient
from .nodes import Nodes, Request
from .route import Abandoned, Route
from .values import batch_path, dump

RENEW_SECONDS = 1.0
# A write that has not succeeded by then is sent to another node as well. The interval doubles, up
# to `RENEW_SECONDS`.
FIRST_HEDGE_SECONDS = 0.05
TIMEOUT_SECONDS = 2.0
# A lease that cannot be ended in this time is left to expire.
END_SECONDS_MAX = 2.0

POLL_SECONDS = 0.1
# A launcher that has died is waited for this long. The promise is 10 s.
LEASE_SECONDS = 8.0
# However long a poll is held up, it counts as no more than this.
POLL_SECONDS_MAX = 1.0
# A launcher that was started together with the reader gets this long to write its lease.
GRACE_SECONDS = 0.25
# The same if the first poll was held up, because then the launcher is retrying too.
GRACE_AFTER_OUTAGE_SECONDS = 2.0
# The same if the batch does not exist yet, when the only other answer would be an error.
GRACE_FOR_NEW_BATCH_SECONDS = 5.0

# Of two writes with the same number, the one whose state comes later here stands.
STATES = ("sending", "abandoned", "finished")


class Lease(NamedTuple):
    id: str
    renewal: int
    state: str

    def rank(self) -> tuple[int, int]:
        return self.renewal, STATES.index(self.state)


@contextmanager
def hold_lease(nodes: Nodes, batch: str) -> Iterator[None]:
    """Keeps readers waiting until the block ends. Only other threads renew, so no launch waits."""
    id, renewals, ended = secrets.token_hex(8), itertools.count(), threading.Event()

    def write(state: str, deadline: float | None = None) -> None:
        """Tries until a write settles. A renewal also stops trying when the lease is ended."""
        candidates = random.sample(nodes.map_cache.nodes, len(nodes.map_cache.nodes))
        candidates.sort(key=nodes.seems_alive, reverse=True)
        settled, interval = threading.Event(), FIRST_HEDGE_SECONDS
        for node in itertools.cycle(candidates):
            # Each try has a new number, so that readers see progress even if no answer gets back.
            lease = Lease(id, next(renewals), state)
            if ended.is_set() if deadline is None else time.monotonic() > deadline:
                return
            _write_in_background(nodes, node, batch, lease, settled)
            if settled.wait(interval):
                return
            interval = min(2 * interval, RENEW_SECONDS)

    def renew() -> None:
        write("sending")
        while not ended.wait(RENEW_SECONDS):
            write("sending")

    threading.Thread(target=renew, daemon=True).start()
    state = "abandoned"
    try:
        yield
        state = "finished"
    finally:
        ended.set()
        write(state, time.monotonic() + END_SECONDS_MAX)


def _write_in_background(
    nodes: Nodes, node: Node, batch: str, lease: Lease, settled: threading.Event
) -> None:
    """Sets `settled` if the write succeeds, or is refused for good, which launches will report."""

    def write() -> None:
        request = Request("POST", batch_path(batch, "leases"), dump(lease._asdict()))
        try:
            with nodes.send(node, request, TIMEOUT_SECONDS) as response:
                response.whole()
        except Problem as problem:
            if is_transient(problem):
                return
        settled.set()

    threading.Thread(target=write, daemon=True).start()


class LeaseWatch:
    """Follows the launchers of one batch for a reader of its results.

    The reader waits until none sends, reads until every launch has ended, and repeats both for as
    long as `may_have_more` says so.
    """

    def __init__(self, nodes: Nodes, batch: str, deadline: float | None) -> None:
        self._closed = threading.Event()
        self._route = Route(nodes, abandoned=self._closed, deadline=deadline)
        self._batch = batch
        # By id: the newest copy of each lease, and the value of `_watched` when it was first seen.
        self._leases: dict[str, tuple[Lease, float]] = {}
        # The seconds since the first poll was answered, without outages.
        self._watched = 0.0
        self._polled_at: float | None = None
        self._grace = GRACE_SECONDS
        self._has_news = False
        self._failure: BaseException | None = None

    def close(self) -> None:
        self._closed.set()

    def wait_in_background(self) -> threading.Thread:
        """The thread ends once no launcher sends. Call `raise_failure` then, and nothing before."""

        def wait() -> None:
            try:
                self.poll()
                while any(lease.state == "sending" for lease, _ in self._leases.values()):
                    self._pause_and_poll()
                self._has_news = False
            except BaseException as failure:
                self._failure = failure

        thread = threading.Thread(target=wait, daemon=True)
        thread.start()
        return thread

    def raise_failure(self) -> None:
        if self._failure is not None:
            raise self._failure

    def may_have_more(self) -> bool:
        """Says whether to read the batch again, because a launcher has been at work meanwhile."""
        self.poll()
        while not self._has_news and self._watched < self._grace:
            self._pause_and_poll()
        return self._has_news

    def wait_until_batch_may_exist(self) -> None:
        """Returns when a launcher appears, or the grace for a new batch is over."""
        while not self.shows_that_batch_exists() and self._watched < GRACE_FOR_NEW_BATCH_SECONDS:
            self._pause_and_poll()
            self._route.check_deadline(f"the batch `{self._batch}`")

    def shows_that_batch_exists(self) -> bool:
        """A batch can exist without a launch: its launcher's input may be slow, or empty."""
        return any(lease.state != "abandoned" for lease, _ in self._leases.values())

    def poll(self) -> None:
        asked_at = time.monotonic()
        polled = self._route.call(Request("GET", batch_path(self._batch, "leases")))["leases"]
        earlier, self._polled_at = self._polled_at, time.monotonic()
        if earlier is not None:
            self._watched += min(self._polled_at - earlier, POLL_SECONDS_MAX)
        elif self._polled_at - asked_at > POLL_SECONDS_MAX:
            self._grace = GRACE_AFTER_OUTAGE_SECONDS
        for lease in (Lease(each["id"], each["renewal"], each["state"]) for each in polled):
            if lease.id not in self._leases or self._leases[lease.id][0].rank() < lease.rank():
                self._has_news = True
                self._leases[lease.id] = lease, self._watched
        for lease, seen_at in list(self._leases.values()):
            if lease.state == "sending" and self._watched - seen_at >= LEASE_SECONDS:
                # Later readers need not wait. If the launcher lives, its next renewal undoes this.
                lease = lease._replace(state="abandoned")
                self._leases[lease.id] = lease, seen_at
                nodes, node = self._route.nodes, self._route.pick()
                _write_in_background(nodes, node, self._batch, lease, threading.Event())

    def _pause_and_poll(self) -> None:
        if self._closed.wait(POLL_SECONDS):
            raise Abandoned
        self.poll()
