"""Where and when to try next, and telling the user what the wait is for."""

import logging
import threading
import time
from collections.abc import Callable
from random import SystemRandom
from typing import Any

from .directory import MapCache, Node
from .errors import NoCluster, NoSuchPlace, Problem, Silent, Unavailable, is_transient
from .nodes import Nodes, Request, Response

FIRST_PAUSE_SECONDS = 0.005
PAUSE_SECONDS_MAX = 0.5
# How long a node may wait for a place. It doubles with each timeout, or a cluster that is merely
# slow would never get to answer.
FIRST_TIMEOUT_SECONDS = 2.0
TIMEOUT_SECONDS_MAX = 16.0
# The slowest that a place is expected to make a request's bytes durable.
BYTES_PER_SECOND_MIN = 4e6
REPORT_AFTER_SECONDS = 1.0
REPORT_INTERVAL_SECONDS = 3.0
# The cached map may have a change that is still on its way to the node that confirms. If this many
# answers in a row lack it, the cluster has gone back in time.
DISAGREEMENTS_MAX = 30
DISAGREEMENT_PAUSE_SECONDS = 0.1

_PROBE = Request("GET", "/v1/health")
# Every later try would be refused in the same way.
_LASTING_CODES = {"forbidden", "forgotten", "launch_ended", "place_lost", "place_retired", "too_large"}

_log = logging.getLogger("waypoint")

# The caller may have seeded `random`, so the client must not draw from it. This has no state, so
# forked processes do not all choose the same nodes.
chance = SystemRandom()


class Abandoned(Exception):
    """Ends a thread whose caller no longer waits for it."""


class Route:
    """The tries to reach one place, or with `None` the cluster as a whole.

    It holds only hints, so the threads of one call may share it without a lock.
    """

    def __init__(
        self,
        nodes: Nodes,
        place: str | None = None,
        *,
        first: Node | None = None,
        abandoned: threading.Event | None = None,
        deadline: float | None = None,
        first_timeout: float = FIRST_TIMEOUT_SECONDS,
        timeout_max: float = TIMEOUT_SECONDS_MAX,
    ) -> None:
        self.nodes = nodes
        self._place = place
        self._abandoned = abandoned or threading.Event()
        self._deadline = deadline
        self._first_timeout = first_timeout
        self._timeout_max = timeout_max
        members = nodes.map_cache.nodes
        self._first = members.index(first) if first in members else chance.randrange(len(members))
        self._passed_over = 0
        self.succeed()

    def pick(self) -> Node:
        """The place's own nodes come first, since one of them leads it.

        After each round of them comes any other, which may reach what this client cannot.
        """
        map_cache = self.nodes.map_cache
        own = map_cache.replicas[self._place] if self._place else []
        first = (self._first + self._passed_over) % len(map_cache.nodes)
        others = map_cache.nodes[first:] + map_cache.nodes[:first]
        ranked = own[self._passed_over % (len(own) + 1) :] + others
        return next(filter(self.nodes.seems_alive, ranked), None) or chance.choice(others)

    def timeout(self, request: Request) -> float:
        seconds = self._timeout + len(request.body) / BYTES_PER_SECOND_MIN
        if self.nodes.timeout is not None:
            seconds = min(seconds, self.nodes.timeout)
        if self._deadline is not None:
            seconds = min(seconds, self._deadline - time.monotonic())
        return max(seconds, PAUSE_SECONDS_MAX)

    def succeed(self) -> None:
        self._pause = FIRST_PAUSE_SECONDS
        self._timeout = self._first_timeout
        self._held_up_since = time.monotonic()

    def suffer(self, problem: Problem) -> None:
        """Pauses before the next try, or raises if there should be none."""
        if not is_transient(problem):
            # The frames that carried a refusal say nothing about it.
            raise problem.with_traceback(None)
        if isinstance(problem, Unavailable):
            self._passed_over += 1
            self._timeout = min(2 * self._timeout, self._timeout_max)
        self._check_time(f"{self._place or 'the cluster'} ({problem.message})")
        if self._abandoned.wait(self._pause):
            raise Abandoned
        self._pause = min(2 * self._pause, PAUSE_SECONDS_MAX)

    def check_deadline(self, awaited: str) -> None:
        if self._deadline is not None and time.monotonic() >= self._deadline:
            raise TimeoutError(f"the time ran out while waiting for {awaited}")

    def call(self, request: Request) -> Any:
        """Tries until it has an answer, or an error that no retry would mend."""
        return self.call_somewhere(request)[1]

    def call_somewhere(
        self, request: Request, read: Callable[[Response], Any] = Response.whole
    ) -> tuple[Node, Any]:
        self.succeed()
        while True:
            node = self.pick()
            try:
                with self.nodes.send(node, request, self.timeout(request)) as response:
                    return node, read(response)
            except Problem as error:
                problem = error
            self.suffer(problem)

    def change(self, request: Request, read: Callable[[Response], Any] = Response.whole) -> Any:
        """Like `call`, for a change whose refusal the cluster does not record.

        A try that was left unanswered may take effect after another has been refused, so such a
        refusal is raised as `Unavailable`.
        """
        unanswered_at = None
        while True:
            node, is_sent = self.pick(), False
            try:
                # A node that is silent already gets no try, and so leaves none in doubt.
                with self.nodes.send(node, _PROBE, self.timeout(_PROBE)) as response:
                    response.whole()
                is_sent = True
                with self.nodes.send(node, request, self.timeout(request)) as response:
                    return read(response)
            except Problem as error:
                problem = error
            if is_sent and isinstance(problem, Silent):
                unanswered_at = node
            if unanswered_at and not is_transient(problem) and problem.code not in _LASTING_CODES:
                raise Unavailable(
                    f"{problem.message}, but {unanswered_at.name} did not answer an earlier try",
                    "the request may yet take effect",
                )
            self.suffer(problem)

    def _check_time(self, awaited: str) -> None:
        self.check_deadline(awaited)
        now, nodes = time.monotonic(), self.nodes
        held_up = now - self._held_up_since
        if nodes.timeout is not None and held_up >= nodes.timeout:
            message = f"gave up after {held_up:.0f} s of waiting for {awaited}"
            raise Unavailable(message, "the request may yet take effect")
        if held_up >= REPORT_AFTER_SECONDS and now - nodes.reported_at >= REPORT_INTERVAL_SECONDS:
            nodes.reported_at = now
            _log.warning("waiting for %s", awaited)


def deadline_after(timeout: float | None) -> float | None:
    return None if timeout is None else time.monotonic() + timeout


def refresh_map(nodes: Nodes, deadline: float | None = None) -> None:
    """Afterwards the map cache shows every change to the places that was complete before the call."""
    for _ in range(DISAGREEMENTS_MAX):
        before = nodes.map_cache
        confirmed = Route(nodes, deadline=deadline).call(Request("GET", "/v1/map?current=true"))
        nodes.adopt(confirmed)
        if nodes.map_cache is not before or MapCache(confirmed).listings == before.listings:
            return
        time.sleep(DISAGREEMENT_PAUSE_SECONDS)
    raise NoCluster(
        "`cluster.json` has changes to the places that the cluster does not have: if the cluster "
        "was restored from a backup, put back a `cluster.json` from before that backup"
    )


def check_place(nodes: Nodes, place: str) -> str:
    if place not in nodes.map_cache.replicas:
        refresh_map(nodes)
    if place not in nodes.map_cache.replicas:
        raise NoSuchPlace(f"there is no place `{place}`", "`waypoint status` lists the places")
    return place
