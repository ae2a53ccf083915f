"""Carries a request to one node, remembers which nodes have fallen silent, and follows the map.

A slow answer says nothing, since the node may be waiting for a place. So a request that is kept
waiting has the node probed on another connection, and is given up only if the probe fails. The node
is then avoided until a later probe succeeds, or every request would time out at a frozen one.

All requests may share one slow link. So each is allowed time for all the bytes that are in flight,
and whenever that proves too little, every allowance doubles.
"""

import threading
import time
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any

from .directory import MapCache, Directory, Node
from .errors import Problem, Silent, TooLarge, WrongCluster, is_transient, parse_problem
from .forks import keep_from_children
from .proof import Examiner
from .removed import ANSWER_TIMEOUT_SECONDS, Removals
from .threads import for_each
from .values import BODY_BYTES_MAX, parse
from .wire import Connection, Watch

PROBE_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 2.0
# A node sends something at least once a second while a response lasts.
SILENCE_SECONDS_MAX = 3.0
# One connection can die while the node lives. It is given up this long after an answer was due.
GRACE_SECONDS = 5.0
# Shorter than a node's own, so that a request does not race with the closing of its connection.
IDLE_SECONDS_MAX = 10.0
IDLE_CONNECTIONS_MAX = 64
LARGE_BODY_BYTES = 16 << 10
# The slowest that a body is expected to travel.
BYTES_PER_SECOND_MIN = 256_000
# Requests with this many bytes in flight may delay probes, and each other.
CROWDED_BYTES = 256 << 10
DOUBLINGS_MAX = 8
PROBE_DOUBLINGS_MAX = 3
PROBES_MAX = 64
# No node of release 0.3 takes part in a cluster with this format.
VERSION_15 = 15
# A cluster with this format has no node of release 0.4.
VERSION_16 = 16


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)
    reads_values: bool = False
    """Whether the answer has rows or results, to which `decimals` applies."""


class Response:
    """A response whose body is still arriving."""

    def __init__(self, node: Node, connection: Connection, decimals: bool = False) -> None:
        self._node = node
        self._decimals = decimals
        self._chunks = connection.chunks()

    def whole(self) -> Any:
        return self.decode(b"".join(self._chunks))

    def last_word(self) -> Any:
        """The one line of a stream that answers when its work is done. It may hold an error."""
        answer = self.whole()
        if "error" in answer:
            raise parse_problem(answer["error"])
        return answer

    def lines(self) -> Iterator[Any]:
        """Gives `None` for the empty line that a stream with nothing to say sends each second."""
        return (self.decode(line) if line else None for line in self.raw_lines())

    def raw_lines(self) -> Iterator[bytes]:
        unfinished: list[bytes] = []
        for chunk in self._chunks:
            *ends, rest = chunk.split(b"\n")
            for end in ends:
                line, unfinished = b"".join([*unfinished, end]), []
                yield line
            unfinished.append(rest)

    def decode(self, text: bytes) -> Any:
        try:
            return parse(text, self._decimals)
        except ValueError:
            raise Silent(f"what answers at {self._node.address} is not a node") from None


class _Pool:
    """The connections that are not in use, oldest first."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle: deque[tuple[Node, Connection, float]] = deque()
        keep_from_children(self)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self.clear()

    def take(self, node: Node) -> Connection | None:
        with self._lock:
            while self._idle and time.monotonic() - self._idle[0][2] > IDLE_SECONDS_MAX:
                self._idle.popleft()[1].close()
            for entry in reversed(self._idle):
                if entry[0] == node:
                    self._idle.remove(entry)
                    return entry[1]
        return None

    def give_back(self, node: Node, connection: Connection) -> None:
        if not connection.is_reusable:
            return connection.close()
        # The last watch would keep its client alive.
        connection.watch(lambda seconds: None)
        with self._lock:
            self._idle.append((node, connection, time.monotonic()))
            if len(self._idle) > IDLE_CONNECTIONS_MAX:
                self._idle.popleft()[1].close()

    def clear(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop()[1].close()


class Nodes:
    def __init__(self, directory: Directory, timeout: float | None, decimals: bool = False) -> None:
        self.map_cache = directory.map_cache
        self.decimals = decimals
        self.timeout = timeout
        self.reported_at = float("-inf")
        self.builds: dict[tuple[bytes, int], dict[Node, Any]] = {}
        """What nodes have answered to the latest programs, by a digest of the request."""
        self._directory = directory
        self._pool = _Pool()
        self._removals = Removals()
        self._examiner = Examiner(directory)
        self._trusts_one = directory.is_operators_own()
        self._suspects: set[Node] = set()
        # They may have frozen with a suspect of their region, so they are avoided until they answer a probe.
        self._doubted: set[Node] = set()
        self._probed_at: dict[Node, float] = {}
        # Whether any node has shown that it belongs to this cluster.
        self._is_found = False
        # How often the time that requests are allowed has been doubled.
        self._doublings = 0
        self.start_afresh()
        keep_from_children(self)
        weakref.finalize(self, self._pool.clear)

    def start_afresh(self) -> None:
        self._probing: set[Node] = set()
        self._bytes_in_flight = 0
        self._lock = threading.Lock()
        self._catching_up = threading.Lock()

    def close(self) -> None:
        self._pool.clear()

    def seems_alive(self, node: Node) -> bool:
        if node not in self._suspects and node not in self._doubted:
            return True
        self._probe_if_due(node)
        return False

    def adopt(self, map: dict[str, Any]) -> None:
        map_cache = MapCache(map)
        with self._lock:
            if map_cache.version > self.map_cache.version:
                self.map_cache = map_cache

    @contextmanager
    def send(self, node: Node, request: Request, timeout: float) -> Iterator[Response]:
        """`timeout` is how many seconds the node may wait for a place."""
        size, started, doublings = len(request.body), time.monotonic(), self._doublings
        # A node would close the connection, and its refusal might never be read.
        if size > BODY_BYTES_MAX:
            message = f"a request may have {BODY_BYTES_MAX} bytes at most, not {size}"
            raise TooLarge(message, "send less at a time")
        most_in_flight = 0

        def watch(seconds: float) -> None:
            nonlocal most_in_flight
            most_in_flight = max(most_in_flight, self._bytes_in_flight)
            travel = most_in_flight / BYTES_PER_SECOND_MIN
            # A request may need two commands, one after the other.
            is_overdue = seconds > 2 * timeout + (travel + GRACE_SECONDS) * (1 << doublings)
            if is_overdue or (node in self._suspects and self._probed_at.get(node, 0) > started):
                if is_overdue or most_in_flight >= CROWDED_BYTES:
                    self._doublings = max(self._doublings, min(doublings + 1, DOUBLINGS_MAX))
                if node.region is not None:
                    self._doubted.update(it for it in self.map_cache.nodes if it.region == node.region)
                raise Silent(f"{node.name} does not answer")
            self._probe_if_due(node)

        with self._lock:
            self._bytes_in_flight += size
        try:
            with self._exchange(node, request, timeout, watch) as response:
                if size >= CROWDED_BYTES and time.monotonic() - started < PROBE_INTERVAL_SECONDS:
                    self._doublings = 0
                yield response
        except Silent:
            self._suspects.add(node)
            if size > LARGE_BODY_BYTES and time.monotonic() - started < PROBE_TIMEOUT_SECONDS:
                self._raise_if_refused(node)
            raise
        finally:
            with self._lock:
                self._bytes_in_flight -= size

    def ask(self, node: Node, path: str, seconds: float) -> Any:
        """Asks one node, once, and waits this long for it."""
        watch = _silence_limit(node, seconds)
        try:
            with self._exchange(node, Request("GET", path), seconds, watch) as response:
                return response.whole()
        except Silent:
            self._suspects.add(node)
            raise

    @contextmanager
    def _exchange(
        self, node: Node, request: Request, timeout: float, watch: Watch
    ) -> Iterator[Response]:
        try:
            with self._exchange_with_anyone(node, request, timeout, watch) as response:
                yield response
        except WrongCluster as problem:
            # A stranger may have taken the address of a node that is down.
            if self._find_own_node():
                raise Silent(problem.message) from None
            raise

    def _find_own_node(self) -> bool:
        """Says whether any node of this cluster answers, or has done so before."""

        def probe(node: Node) -> None:
            request, seconds = Request("GET", "/v1/health"), PROBE_TIMEOUT_SECONDS
            watch = _silence_limit(node, seconds)
            if not self._is_found:
                with suppress(Problem), self._exchange_with_anyone(node, request, seconds, watch):
                    pass

        if not self._is_found:
            for_each(self.map_cache.nodes, probe, PROBES_MAX, threading.Event())
        return self._is_found

    @contextmanager
    def _exchange_with_anyone(
        self, node: Node, request: Request, timeout: float, watch: Watch
    ) -> Iterator[Response]:
        if node.name in self.map_cache.removed:
            raise Silent(f"{node.name} has been removed")
        headers = {
            "Waypoint-Cluster": self._directory.id,
            "Waypoint-Nodes": str(self.map_cache.nodes_ever),
            "Waypoint-Timeout": f"{timeout:.3f}",
            **request.headers,
        }
        self._removals.check(node, 1, self.map_cache.nodes, self._ask_for_removed)
        connection = self._pool.take(node) or Connection(
            self._directory, node, self._probe_timeout()
        )
        try:
            connection.watch(watch)
            self._examine(node, connection, headers)
            head = connection.request(request.method, request.path, request.body, headers)
            connection.watch(_silence_limit(node, SILENCE_SECONDS_MAX))
            if head.status != HTTPStatus.MISDIRECTED_REQUEST:
                self._is_found = True
            self._suspects.discard(node)
            self._doubted.discard(node)
            if version := head.getheader("Waypoint-Map"):
                self._removals.renew()
                self._catch_up(node, version)
            response = Response(node, connection, self.decimals and request.reads_values)
            if head.status >= 300:
                raise _refusal(node, head.status, response.whole())
            yield response
        finally:
            self._pool.give_back(node, connection)

    def _examine(self, node: Node, connection: Connection, headers: dict[str, str]) -> None:
        """Raises unless the node shows that it knows the token, or may be of release 0.3."""
        examiner = self._examiner
        connection.is_proven |= connection.certificate in examiner.proven
        if connection.is_proven or not examiner.is_needed:
            return
        if not connection.passes_for_release_03:
            status = connection.get_without_token(examiner.path, headers).status
            answer = Response(node, connection).whole()
            if status != HTTPStatus.UNAUTHORIZED:
                examiner.judge(node, connection.certificate, answer)
                connection.is_proven = True
                return
            connection.passes_for_release_03 = True
        # If it is refused, it may have been upgraded by the next try.
        connection.is_reusable = False
        if examiner.token_demands_proof or self.map_cache.cluster_version >= VERSION_15:
            raise Silent(f"{node.name} has not shown that it knows the token")
        needed = 1 if self._trusts_one else 2
        self._removals.check(node, needed, self.map_cache.nodes, self._ask_for_removed)

    def rest_for(self, seconds: float) -> None:
        """Keeps the last roll call standing through a short rest after a response."""
        self._removals.renew(seconds)

    def _ask_for_removed(self, node: Node) -> list[str]:
        # While the client heard nothing, a node's key may have passed into other hands.
        self._examiner.proven.clear()
        connection = Connection(self._directory, node, ANSWER_TIMEOUT_SECONDS)
        try:
            connection.watch(_silence_limit(node, ANSWER_TIMEOUT_SECONDS))
            status = connection.get_without_token("/removed", {}).status
            names = Response(node, connection).whole()
        finally:
            connection.close()
        if status != HTTPStatus.OK or not isinstance(names, list):
            raise Silent(f"something at {node.address} says {status}")
        return [str(name) for name in names]

    def _catch_up(self, node: Node, version: str) -> None:
        is_newer = version.isdecimal() and int(version) > self.map_cache.version
        if is_newer and self._catching_up.acquire(blocking=False):
            try:
                with suppress(Problem):
                    self.adopt(self.ask(node, "/v1/map", PROBE_TIMEOUT_SECONDS))
            finally:
                self._catching_up.release()

    def _raise_if_refused(self, node: Node) -> None:
        """A node that refuses a token hangs up on a large body, which hides the reason."""
        try:
            self.ask(node, "/v1/map", PROBE_TIMEOUT_SECONDS)
        except Problem as problem:
            if not is_transient(problem):
                raise problem from None

    def _probe_timeout(self) -> float:
        doublings = self._doublings if self._bytes_in_flight >= CROWDED_BYTES else 0
        return PROBE_TIMEOUT_SECONDS * (1 << min(doublings, PROBE_DOUBLINGS_MAX))

    def _probe_if_due(self, node: Node) -> None:
        with self._lock:
            since = time.monotonic() - self._probed_at.get(node, float("-inf"))
            if node in self._probing or since < PROBE_INTERVAL_SECONDS:
                return
            self._probing.add(node)
        threading.Thread(target=self._probe, args=(node,), daemon=True).start()

    def _probe(self, node: Node) -> None:
        if self._bytes_in_flight >= CROWDED_BYTES:
            # The responses are only late, and a roll call would be too.
            self._removals.renew()
        with suppress(Problem):
            self.ask(node, "/v1/health", self._probe_timeout())
        with self._lock:
            self._probed_at[node] = time.monotonic()
            self._probing.remove(node)


def _silence_limit(node: Node, seconds_max: float) -> Watch:
    def watch(seconds: float) -> None:
        if seconds >= seconds_max:
            raise Silent(f"{node.name} fell silent")

    return watch


def _refusal(node: Node, status: int, body: Any) -> Problem:
    try:
        return parse_problem(body["error"])
    except (LookupError, TypeError):
        return Silent(f"something at {node.address} says {status}")
