"""A stream of launches in, and a verdict for each.

The caller's thread reads the input into a window, and *launch senders* carry it to the nodes. What fails
goes to a second lane, which has launch senders of its own, so a home that is down or busy holds up only
its own launches, until they fill the window and no more input is read.

Requests can overtake each other. So a launch whose id is in the window already waits for the
verdict on the first, and shares it if it is the same. That is how the first launch with an id always wins.
"""

import logging
import threading
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass, field
from typing import Literal, NamedTuple

from .errors import Conflict, Invalid, PlaceLost, Problem, Silent, is_transient, parse_problem
from .labels import check_labels
from .launchers import Reporter
from .nodes import Nodes, Request
from .program import Upload
from .route import Abandoned, Route, check_place
from .values import batch_path, check_name, dump, encode_arguments, name_some

_log = logging.getLogger("waypoint")

# Of launches that have been read and not acknowledged.
WINDOW_MAX = 65_536
WINDOW_BYTES_MAX = 128 << 20
# A request is full once it has reached either of these.
REQUEST_MAX = 2048
REQUEST_BYTES_MAX = 2 << 20
# A busy cluster is still offered this many.
QUOTA_MIN = 8
LANE_LAUNCH_SENDERS_MAX = 8
# A request must have launches for many places, so that one that is busy does not fill it.
RUN_MAX = 64


class Launch(NamedTuple):
    """One call of `main(*args)`, which starts at `place`. A plain tuple will do as well."""

    id: str
    place: str
    args: Sequence[object] = ()
    labels: Mapping[str, str] = {}
    """For finding the launch: at most 16 pairs of strings."""


@dataclass(frozen=True, kw_only=True)
class Limits:
    """The budget of each agent of a launch. What is left out has its default."""

    fuel: int | None = None
    """For each step: about one unit an instruction."""
    memory_bytes: int | None = None
    children: int | None = None
    mailbox: int | None = None
    """Messages that it has not received."""


OnFailure = Literal["fail", "hold"]
LaunchLike = (
    tuple[str, str, Sequence[object], Mapping[str, str] | None] | tuple[str, str, Sequence[object]] | tuple[str, str]
)


def first_id(launches: Iterable[LaunchLike]) -> str | None:
    """The id of the first launch, if it is valid and can be had without reading the input."""
    match launches:
        case [[str(id), *_], *_]:
            with suppress(Invalid):
                return check_name("a launch's id", id)
    return None


@dataclass
class _Pending:
    id: str
    place: str
    text: bytes


class _Rota:
    """A queue whose launches leave in runs for one place, which can then commit them together.

    The places take turns, and each one's launches stay in their order.
    """

    def __init__(self) -> None:
        self._waiting: OrderedDict[str, deque[_Pending]] = OrderedDict()
        self._taken_in_turn = 0

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def extend(self, share: Iterable[_Pending]) -> None:
        for pending in share:
            if pending.place not in self._waiting:
                self._waiting[pending.place] = deque()
            self._waiting[pending.place].append(pending)

    def popleft(self) -> _Pending:
        launches = self._waiting[next(iter(self._waiting))]
        pending = launches.popleft()
        self._taken_in_turn = (self._taken_in_turn + 1) % RUN_MAX if launches else 0
        if not launches:
            del self._waiting[pending.place]
        elif not self._taken_in_turn:
            self._waiting.move_to_end(pending.place)
        return pending


@dataclass
class _Lane:
    has_work: threading.Condition
    route: Route
    queue: deque[_Pending] | _Rota = field(default_factory=deque)
    launch_senders: int = 0
    idle_launch_senders: int = 0

    def is_idle(self) -> bool:
        return not self.queue and self.idle_launch_senders == self.launch_senders


class Launcher:
    def __init__(
        self,
        nodes: Nodes,
        reporter: Reporter,
        upload: Upload,
        batch: str,
        limits: Limits,
        on_failure: OnFailure,
        on_acknowledged: Callable[[str], object] | None,
    ) -> None:
        self._nodes = nodes
        self._reporter = reporter
        self._upload = upload
        self._path = batch_path(batch, "launches")
        self._terms = dump({"limits": asdict(limits), "on_failure": on_failure})[1:-1]
        self._on_acknowledged = on_acknowledged
        self._over = threading.Event()
        # It guards all that follows, and the lanes.
        lock = threading.RLock()
        self._progress = threading.Condition(lock)
        # Any other node would have to build the program again.
        to_builder = Route(nodes, first=upload.first_node, abandoned=self._over)
        self._fresh = _Lane(threading.Condition(lock), to_builder, _Rota())
        self._again = _Lane(threading.Condition(lock), Route(nodes, abandoned=self._over))
        # By id: the later launches that wait for the verdict on the first.
        self._repeats: dict[str, list[_Pending]] = {}
        self._window_count = 0
        self._window_bytes = 0
        self._conflicts: list[str] = []
        self._failure: BaseException | None = None
        # The ids that were refused because their registrars had been lost.
        self._refused: list[str] = []
        self._refusals_announced = 0

    def run(self, launches: Iterable[LaunchLike]) -> int:
        count = 0
        try:
            try:
                for count, launch in enumerate(launches, 1):
                    pending = self._check(count, launch)
                    if count == 1:
                        self._reporter.begin_with(pending.id)
                    self._reporter.note_read(pending.id)
                    self._admit(pending)
            except Exception:
                # Those that came before a bad one stand.
                self._wait_until(lambda: not self._window_count)
                self.report_refused()
                raise
            self._wait_until(lambda: not self._window_count)
            return count
        finally:
            with self._progress:
                self._over.set()
                self._fresh.has_work.notify_all()
                self._again.has_work.notify_all()

    def report_refused(self) -> None:
        """Raises if a loss has left any ids in doubt."""
        if self._refused:
            some = name_some(self._refused)
            raise PlaceLost(
                f"{len(self._refused)} launches were refused ({some}): their ids were recorded at a "
                "place that has been declared lost, so the cluster cannot tell whether they have run "
                "already",
                "if you know that they have never been launched, launch them in a new batch",
            )

    def report_conflicts(self) -> None:
        if self._conflicts:
            conflict = Conflict(
                f"{len(self._conflicts)} of the launches ({name_some(self._conflicts)}) were not "
                "made, for a conflict with the first launch of that id",
                "give them other ids, or use another batch",
            )
            conflict.ids = self._conflicts
            raise conflict

    def _announce_refusals(self) -> None:
        """Refusals are raised only when the input ends, and its producer may be waiting for an answer."""
        with self._progress:
            ids = self._refused[self._refusals_announced :]
            self._refusals_announced += len(ids)
        if ids:
            message = "the cluster has refused %s, because of a place that was declared lost"
            _log.warning(message, ", ".join(ids))

    def _check(self, number: int, given: LaunchLike) -> _Pending:
        try:
            if not isinstance(given, tuple | list) or len(given) not in (2, 3, 4):
                raise Invalid("a launch must be (id, place, args), or (id, place, args, labels)")
            id, place, args, labels = Launch(*given)
            if not isinstance(args, tuple | list):
                raise Invalid(f"`args` must be a list, not {type(args).__name__}")
            check_name("a launch's id", id)
            fields = dump(id), dump(check_place(self._nodes, place)), encode_arguments(args)
            pairs = check_labels(labels)
        except Problem as problem:
            raise type(problem)(f"launch {number}: {problem.message}", problem.remedy) from None
        rest = b',"labels":' + dump(pairs) if pairs else b""
        return _Pending(id, place, b'{"id":%s,"place":%s,"args":%s%s}' % (*fields, rest))

    def _admit(self, pending: _Pending) -> None:
        with self._progress:
            self._wait_until(self._has_room)
            self._window_count += 1
            self._window_bytes += len(pending.text)
            if pending.id in self._repeats:
                self._repeats[pending.id].append(pending)
            else:
                self._repeats[pending.id] = []
                self._enqueue(self._fresh, [pending])

    def _has_room(self) -> bool:
        return self._window_count < WINDOW_MAX and self._window_bytes < WINDOW_BYTES_MAX

    def _wait_until(self, is_so: Callable[[], bool]) -> None:
        with self._progress:
            self._progress.wait_for(lambda: self._failure is not None or is_so())
            if self._failure is not None:
                raise self._failure

    def _enqueue(self, lane: _Lane, share: Iterable[_Pending]) -> None:
        with self._progress:
            # Time spent with nothing to do is not time held up.
            if lane is self._fresh or lane.is_idle():
                lane.route.succeed()
            lane.queue.extend(share)
            if lane.queue and lane.idle_launch_senders:
                lane.has_work.notify()
            elif lane.queue and lane.launch_senders < LANE_LAUNCH_SENDERS_MAX:
                lane.launch_senders += 1
                lane.idle_launch_senders += 1
                threading.Thread(target=self._launch_sender, args=(lane,), daemon=True).start()

    def _launch_sender(self, lane: _Lane) -> None:
        quota = REQUEST_MAX
        try:
            while share := self._take_share(lane, quota):
                quota = self._deliver(lane.route, share)
                with self._progress:
                    lane.idle_launch_senders += 1
        except Abandoned:
            pass
        except BaseException as failure:
            self._fail(failure)

    def _fail(self, failure: BaseException) -> None:
        with self._progress:
            self._failure = self._failure or failure
            self._progress.notify()

    def _take_share(self, lane: _Lane, quota: int) -> list[_Pending]:
        share: list[_Pending] = []
        size = 0
        with self._progress:
            lane.has_work.wait_for(lambda: lane.queue or self._over.is_set())
            if self._over.is_set():
                return []
            lane.idle_launch_senders -= 1
            while lane.queue and len(share) < quota and size < REQUEST_BYTES_MAX:
                share.append(lane.queue.popleft())
                size += len(share[-1].text)
            # What is left is for another launch sender.
            self._enqueue(lane, [])
        return share

    def _deliver(self, route: Route, share: list[_Pending]) -> int:
        """Makes one request, and returns how many launches to offer in the next."""
        failed = dict(enumerate(share))
        try:
            problem = self._exchange(route, failed)
        except Problem as error:
            problem = error
        self._announce_refusals()
        accepted = len(share) - len(failed)
        if accepted:
            route.succeed()
        if not failed:
            return REQUEST_MAX
        route.suffer(problem)
        self._enqueue(self._again, failed.values())
        # Twice what got in, so that little is sent in vain.
        is_busy = problem.code == "busy"
        return min(REQUEST_MAX, max(QUOTA_MIN, 2 * accepted)) if is_busy else REQUEST_MAX

    def _exchange(self, route: Route, share: dict[int, _Pending]) -> Problem:
        """Takes those that are acknowledged out of `share`, and returns why any others are not."""
        node = route.pick()
        program = dump(self._upload.name_at(node))
        launches = b",".join(pending.text for pending in share.values())
        fields = program, self._terms, dump(self._reporter.tag()), launches
        body = b'{"program":%s,%s,"launcher":%s,"launches":[%s]}' % fields
        request = Request("POST", self._path, body)
        problem: Problem = Silent(f"the response of {node.name} was cut short")
        with ExitStack() as stack:
            with self._reporter.launching():
                sending = self._nodes.send(node, request, route.timeout(request))
                response = stack.enter_context(sending)
            for verdict in filter(None, response.lines()):
                if "error" not in verdict:
                    self._acknowledge(share.pop(verdict["index"]))
                    continue
                if verdict["error"]["code"] == "place_lost":
                    pending = share.pop(verdict["index"])
                    self._refused.append(pending.id)
                    self._release(pending)
                    continue
                if verdict["error"]["code"] == "conflict":
                    _log.warning("conflict: %s", verdict["error"]["message"])
                    pending = share.pop(verdict["index"])
                    with self._progress:
                        self._conflicts += self._release(pending) * [pending.id]
                    continue
                problem = parse_problem(verdict["error"])
                if not is_transient(problem):
                    raise problem
                if problem.code == "unknown_program":
                    self._upload.note_unknown_at(node)
        return problem

    def _acknowledge(self, pending: _Pending) -> None:
        with self._progress:
            if self._over.is_set():
                raise Abandoned
            copies = self._release(pending)
            if self._on_acknowledged is not None:
                try:
                    for _ in range(copies):
                        self._on_acknowledged(pending.id)
                except BaseException as failure:
                    # It is not the request's, so it must not be ridden out.
                    self._fail(failure)
                    raise Abandoned from None

    def _release(self, pending: _Pending) -> int:
        """Counts the launches that share its verdict, and sends the others that waited for it."""
        with self._progress:
            had_room, repeats = self._has_room(), self._repeats.pop(pending.id, [])
            if others := [repeat for repeat in repeats if repeat.text != pending.text]:
                self._enqueue(self._fresh, others)
            copies = 1 + len(repeats) - len(others)
            self._window_count -= copies
            self._window_bytes -= copies * len(pending.text)
            if not had_room or not self._window_count:
                self._progress.notify()
            return copies
