"""Leases, by which a reader of results knows that a launcher is still sending.

A launcher writes its lease before it reads any input, again every second, and once more when it
ends. A reader polls the batch's leases, and gives one up when its number has stopped rising. The
reader keeps that time itself, and leaves out outages, during which no launcher could renew.

A silent launcher may be dead or only paused, so a reader that has given it up fails. That lasts
until the lease is overtaken, by a repeat of its launcher that finishes, or by a cancellation of the
batch. A reader then closes the lease for good, and the launcher fails instead if it ever goes on,
without sending the rest.
"""

import itertools
import math
import queue
import secrets
import threading
import time
import zlib
from typing import NamedTuple, Self

from .directory import Node
from .errors import LeaseExpired, Problem, Silent, Unavailable, is_transient
from .nodes import Nodes, Request
from .route import Abandoned, Route, chance
from .values import batch_path, dump

RENEW_SECONDS = 1.0
# A write that has not succeeded by then is sent to another node as well. The interval doubles, up
# to `RENEW_SECONDS`.
FIRST_HEDGE_SECONDS = 0.05
TIMEOUT_SECONDS = 2.0
# A lease that cannot be abandoned in this time is left to expire.
ABANDON_SECONDS_MAX = 2.0
# How long a launcher that knows of no silence waits to see that its lease was not closed.
LOOK_SECONDS_MAX = 1.0
# After a silence this long, no launch is sent until the lease is known not to have been closed. The
# rest of `LEASE_SECONDS` is for a request to arrive.
DOUBT_SECONDS = 6.0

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
STATES = ("sending", "expired", "overtaken", "abandoned", "finished")
# The number of a lease that has been closed, which no renewal can pass.
RENEWAL_MAX = 2**64 - 1


class Lease(NamedTuple):
    id: str
    renewal: int
    state: str
    # The CRC-32 of the id of the launcher's first launch, by which a repeat of it is known.
    fingerprint: int | None = None

    def rank(self) -> tuple[int, int]:
        return self.renewal, STATES.index(self.state)

    def is_open(self) -> bool:
        return self.state in ("sending", "overtaken")

    def given_up(self) -> "Lease":
        if self.state == "overtaken":
            return self._replace(renewal=RENEWAL_MAX, state="abandoned")
        # If the launcher lives, its next renewal undoes this.
        return self._replace(state="expired")

    def write_request(self, batch: str) -> Request:
        return Request("POST", batch_path(batch, "leases"), dump(self._asdict()))


class HeldLease:
    """Keeps readers waiting until its block ends. Another thread renews it."""

    def __init__(self, nodes: Nodes, batch: str) -> None:
        self._nodes = nodes
        self._batch = batch
        self._id = secrets.token_hex(8)
        self._renewals = itertools.count()
        self._ended = threading.Event()
        self._fingerprint: int | None = None
        # When the last write that succeeded began, and whether two have been so far apart that a
        # reader may have given the lease up.
        self._written_at = _clocks()
        self._has_lapsed = False
        # Whether two have been `DOUBT_SECONDS` apart since the last check, and when that began.
        self._is_in_doubt = False
        self._checked_at = -math.inf
        self._checking = threading.Lock()
        self._is_closed = False

    def __enter__(self) -> Self:
        threading.Thread(target=self._renew, daemon=True).start()
        return self

    def __exit__(self, failure: type[BaseException] | None, *details: object) -> None:
        self._ended.set()
        if failure is not None:
            # A launcher that is stopped, as by Ctrl-C, counts as killed. Its lease is left to expire.
            if issubclass(failure, Exception):
                self._hedge("abandoned", time.monotonic() + ABANDON_SECONDS_MAX)
            return
        self._write("finished")
        # Our clocks may miss a pause of the whole machine, so it is always worth a look.
        deadline = None if self._has_lapsed else time.monotonic() + LOOK_SECONDS_MAX
        try:
            leases = _read(Route(self._nodes, deadline=deadline), self._batch)
        except (TimeoutError, Unavailable):
            if self._has_lapsed:
                raise
            return
        if self._is_closed_among(leases):
            raise LeaseExpired(
                "every launch is recorded, but this launcher was silent for so long that its lease "
                "was closed, and a reader of results may have ended early",
                "read the results again",
            )

    def begin_with(self, id: str) -> None:
        """Notes the first launch. Returns once every reader that starts from now on will see that."""
        self._fingerprint = zlib.crc32(id.encode())
        self._write("sending")

    def check_not_closed(self) -> None:
        """Raises if it is closed, because a reader may then have succeeded, and must lack no launch.

        It asks the cluster only after a long silence.
        """
        called_at = time.monotonic()
        with self._checking:
            is_in_doubt = self._silence() >= DOUBT_SECONDS or self._is_in_doubt
            if is_in_doubt and not self._is_closed and self._checked_at <= called_at:
                began_at, route = _clocks(), Route(self._nodes, abandoned=self._ended)
                route.call(self._next_request("sending"))
                self._note_written(began_at)
                self._is_closed = self._is_closed_among(_read(route, self._batch))
                self._checked_at, self._is_in_doubt = began_at[0], False
        if self._is_closed:
            raise LeaseExpired(
                "this launcher was silent for so long that its lease was closed, so it has stopped "
                "before sending all of its input",
                "repeat the launch, and then read the results again",
            )

    def _is_closed_among(self, leases: list[Lease]) -> bool:
        return any(lease.id == self._id and lease.state == "abandoned" for lease in leases)

    def _renew(self) -> None:
        self._hedge("sending")
        while not self._ended.wait(RENEW_SECONDS):
            self._hedge("sending")

    def _write(self, state: str) -> None:
        """Like any other call, it waits out failures and raises what no retry would mend."""
        started = _clocks()
        Route(self._nodes).call(self._next_request(state))
        self._note_written(started)

    def _hedge(self, state: str, deadline: float | None = None) -> None:
        """Asks ever more nodes until a write settles. A renewal stops when the lease is ended."""
        nodes = self._nodes
        candidates = chance.sample(nodes.map_cache.nodes, len(nodes.map_cache.nodes))
        candidates.sort(key=nodes.seems_alive, reverse=True)
        answers: queue.SimpleQueue[Problem | None] = queue.SimpleQueue()
        interval = FIRST_HEDGE_SECONDS
        for tried, node in enumerate(itertools.cycle(candidates), 1):
            # It takes its number first, or it could outrank the write that ends the lease.
            arguments = node, self._next_request(state), answers
            if self._ended.is_set() if deadline is None else time.monotonic() > deadline:
                return
            threading.Thread(target=self._try_at, args=arguments, daemon=True).start()
            due = time.monotonic() + interval
            try:
                while problem := answers.get(timeout=max(0, due - time.monotonic())):
                    # The launches will report an error such as a wrong token.
                    if not is_transient(problem):
                        return
                    # A dead node must cost no interval, until all have been tried.
                    if isinstance(problem, Silent) and tried < len(candidates):
                        break
                else:
                    return
            except queue.Empty:
                interval = min(2 * interval, RENEW_SECONDS)

    def _try_at(
        self, node: Node, request: Request, answers: "queue.SimpleQueue[Problem | None]"
    ) -> None:
        started = _clocks()
        try:
            with self._nodes.send(node, request, TIMEOUT_SECONDS) as response:
                response.whole()
        except Problem as problem:
            return answers.put(problem)
        self._note_written(started)
        answers.put(None)

    def _next_request(self, state: str) -> Request:
        # Each try has a new number, so that readers see progress even if no answer gets back.
        lease = Lease(self._id, next(self._renewals), state, self._fingerprint)
        return lease.write_request(self._batch)

    def _note_written(self, started: tuple[float, float]) -> None:
        silence = self._silence()
        if silence >= LEASE_SECONDS / 2:
            self._has_lapsed = True
        if silence >= DOUBT_SECONDS:
            self._is_in_doubt = True
        self._written_at = started

    def _silence(self) -> float:
        return max(now - then for now, then in zip(_clocks(), self._written_at))


def _clocks() -> tuple[float, float]:
    """Only the second runs while the machine is suspended."""
    return time.monotonic(), time.time()


def _read(route: Route, batch: str) -> list[Lease]:
    leases = route.call(Request("GET", batch_path(batch, "leases")))["leases"]
    return [Lease(it["id"], it["renewal"], it["state"], it.get("fingerprint")) for it in leases]


class LeaseWatch:
    """Follows the launchers of one batch for a reader of its results.

    The reader waits until none sends, reads until every launch has ended, and repeats both for as
    long as `may_have_more` says so.
    """

    def __init__(self, nodes: Nodes, batch: str, deadline: float | None) -> None:
        self._closed = threading.Event()
        self._route = Route(nodes, abandoned=self._closed, deadline=deadline)
        self._batch = batch
        # By id: the newest copy of each lease, and the value of `_watched` when its number last rose.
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
                while any(lease.is_open() for lease, _ in self._leases.values()):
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

    def check_none_expired(self) -> None:
        """Raises if a launcher that may have had more to send has been given up."""
        if any(lease.state == "expired" for lease, _ in self._leases.values()):
            raise LeaseExpired(
                f"outcomes may be missing, because a launcher of `{self._batch}` stopped renewing "
                "its lease before it had sent everything",
                "let that launch finish or repeat it, or cancel the batch, and then read the "
                "results again",
            )

    def poll(self) -> None:
        asked_at = time.monotonic()
        polled = _read(self._route, self._batch)
        earlier, self._polled_at = self._polled_at, time.monotonic()
        if earlier is not None:
            self._watched += min(self._polled_at - earlier, POLL_SECONDS_MAX)
        elif self._polled_at - asked_at > POLL_SECONDS_MAX:
            self._grace = GRACE_AFTER_OUTAGE_SECONDS
        for lease in polled:
            known, seen_at = self._leases.get(lease.id, (None, 0.0))
            if known is None or known.rank() < lease.rank():
                is_renewed = known is None or known.renewal < lease.renewal
                self._has_news = True
                self._leases[lease.id] = lease, self._watched if is_renewed else seen_at
        for lease, seen_at in list(self._leases.values()):
            if lease.is_open() and self._watched - seen_at >= LEASE_SECONDS:
                # Later readers need not wait, and the launcher can learn what has happened.
                self._route.call(lease.given_up().write_request(self._batch))
                self._has_news = True
                self._leases[lease.id] = lease.given_up(), seen_at

    def _pause_and_poll(self) -> None:
        if self._closed.wait(POLL_SECONDS):
            raise Abandoned
        self.poll()
