"""A cluster of real processes, on free ports and in a temporary directory.

In an ordinary cluster each node holds replicas of many places, and each place is the registrar of some
launches, so no place can be taken away alone. This one is laid out for tests: each place is alone
on a node, and the first is the registrar of every launch. To make a place unreachable is then to
kill one process, and the runtime needs no switch for pretending.
"""

import csv
import itertools
import json
import os
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path
from typing import Any, Self

from waypoint.client import Client, Error, Incomplete, Limits, Outcome
from waypoint.client.directory import checksum
from waypoint.client.launches import OnFailure
from waypoint.client.program import ProgramLike

from .binary import find_binary
from .nodes import Node
from .ports import claim_ports
from .service import Handler, Service
from .sweeper import Sweeper

CAPACITY = 100_000
BATCH = "runs"
AGENTS_SHOWN_MAX = 10
SKIPPED_SECONDS_MAX = 100 * 365 * 86_400
READY_POLL_SECONDS = 0.02
# These waits end only through time, the test or another agent. Any other ends by itself in a
# moment, unless its place is down or its resource is in trouble.
RESTING_CAUSES = {
    "timer",
    "message",
    "join",
    "reply",
    "inner",
    "call",
    "held",
    "refused",
    "credit",
    "cleanup",
}


class Undo:
    """In a `with` statement, undoes at the end of the block what has just been done."""

    def __init__(self, undo: Callable[[], None]) -> None:
        self._undo = undo

    def __enter__(self) -> None:
        pass

    def __exit__(self, *exception: object) -> None:
        self._undo()


class Run:
    """A launch that `Cluster.start` made."""

    def __init__(self, cluster: "Cluster", id: str) -> None:
        self.batch = BATCH
        self.id = id
        self._cluster = cluster

    def result(self, timeout: float | None = None) -> Any:
        """Waits, prints the output, and returns what `main` did, or raises `LaunchFailed`."""
        outcome = self.outcome(timeout)
        for line in outcome.output + outcome.output_after_gap:
            print(line)
        return outcome.check()

    def outcome(self, timeout: float | None = None) -> Outcome:
        """Waits until it ends or is held, for at most `timeout` seconds, or the cluster's."""
        seconds = self._cluster.timeout if timeout is None else timeout
        try:
            return self._cluster.client.outcome(self.batch, self.id, timeout=seconds)
        except TimeoutError:
            pass
        self._cluster.check()
        waits = _describe_waits(self.inspect())
        raise TimeoutError("\n".join([f"the launch has not ended after {seconds:g} s", *waits]))

    def inspect(self) -> dict[str, Any]:
        """Where its agents are now, and what each waits for: see `Client.inspect`.

        A test takes places down on purpose, so this does not raise if some are `unreachable`.
        """
        try:
            return self._cluster.client.inspect(self.batch, self.id)
        except Incomplete as incomplete:
            return incomplete.answer

    def send(self, value: object) -> None:
        """Sends a value to `main`, which gets it from `receive()`."""
        self._cluster.client.send(self.batch, self.id, value)

    def retry(
        self,
        code: ProgramLike | None = None,
        *,
        keep_values: bool = False,
        ask_again: bool = False,
        limits: Limits = Limits(),
    ) -> None:
        """Resumes its held agents: see `Client.retry`."""
        self._cluster.client.retry(
            self.batch,
            self.id,
            code=code,
            keep_values=keep_values,
            ask_again=ask_again,
            limits=limits,
        )

    def cancel(self, *, kill: bool = False) -> None:
        self._cluster.client.cancel(self.batch, self.id, kill=kill)


def _describe_waits(inspection: dict[str, Any]) -> Iterator[str]:
    for agent in inspection["agents"][:AGENTS_SHOWN_MAX]:
        yield f"  {agent['id']} at {agent['place']}: {agent['wait']['text']}"
        for frame in agent["frames"][-1:]:
            yield f"    {frame['file']}, line {frame['line']}: {frame['source']}"
    if more := inspection["unlisted"] + len(inspection["agents"][AGENTS_SHOWN_MAX:]):
        yield f"  and {more} more"
    if inspection["unreachable"]:
        yield f"  no answer from {', '.join(inspection['unreachable'])}"


class Cluster:
    """A running cluster of these places, or of `depot-0` and up. It leaves nothing behind.

    With `nodes`, it is an ordinary replicated cluster of so many, for tests that kill nodes. No
    wait lasts longer than about `timeout` seconds, so that a test fails rather than hangs.
    `decimals` is that of its `Client`.
    """

    def __init__(
        self,
        places: int | Sequence[str] = 4,
        *,
        nodes: int | None = None,
        timeout: float = 30,
        decimals: bool = False,
    ) -> None:
        self.binary = find_binary()
        if isinstance(places, int):
            places = [f"depot-{number}" for number in range(places)]
        self.places = list(places)
        self.timeout = timeout
        self._is_replicated = nodes is not None
        self._ids = itertools.count(1)
        self._pid = os.getpid()
        node_count = len(places) if nodes is None else nodes
        with ExitStack() as resources:
            first_port = claim_ports(node_count, resources)
            self._sweeper = Sweeper(self.binary)
            resources.callback(self._sweeper.close)
            self.directory = self._sweeper.directory / "cluster"
            """What `--cluster` and `Client` take."""
            self._init(node_count, first_port)
            token = (self.directory / "credentials/operator.token").read_text()
            self.client = Client(self.directory, token=token, timeout=timeout, decimals=decimals)
            """The operator's."""
            resources.callback(self.client.close)
            names = (f"n{number}" for number in range(node_count))
            self.nodes = [Node(self._sweeper, self.binary, self.directory, it) for it in names]
            for node in self.nodes:
                node.start()
            self._wait_until_ready()
            self._resources = resources.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Cluster in {self.directory}>"

    def close(self) -> None:
        self._resources.close()

    def check(self) -> None:
        """Raises if a node has died by itself."""
        for node in self.nodes:
            node.check()

    def run(
        self,
        program: ProgramLike,
        *args: object,
        place: str | None = None,
        limits: Limits = Limits(),
        timeout: float | None = None,
    ) -> Any:
        """Runs `main(*args)` and returns its result. If any agent fails, raises `LaunchFailed`."""
        return self.start(program, *args, place=place, limits=limits).result(timeout)

    def start(
        self,
        program: ProgramLike,
        *args: object,
        place: str | None = None,
        limits: Limits = Limits(),
        on_failure: OnFailure = "fail",
    ) -> Run:
        """Launches `main(*args)`, and does not wait for it to end."""
        # A forked process counts on from where its parent was.
        fork = "" if os.getpid() == self._pid else f"-{secrets.token_hex(8)}"
        id = f"run-{next(self._ids)}{fork}"
        launch = id, self.places[0] if place is None else place, args
        self.client.launch(program, BATCH, [launch], limits=limits, on_failure=on_failure)
        return Run(self, id)

    def service(self, name: str, handler: Handler | None = None, **binding: object) -> Service:
        """Starts a stand-in HTTP service, and binds `name` to it at every place.

        `binding` has further fields for `Client.bind`, such as `idempotent=True`.
        """
        service = Service(handler)
        self._resources.callback(service.close)
        for place in self.places:
            self.client.bind(name, place, check=False, http=service.url, **binding)
        return service

    def skip_time(self, seconds: float | timedelta) -> None:
        """Waits until no agent is moving, and then puts every clock forward at one stroke.

        The sleeps and timeouts that are due by then end, and `now()` shows the later time. A wait that
        begins afterwards takes its full time. The nodes are restarted for this.
        """
        seconds = seconds.total_seconds() if isinstance(seconds, timedelta) else seconds
        if not 0 <= seconds <= SKIPPED_SECONDS_MAX:
            raise Error(f"cannot skip {seconds} seconds")
        self._wait_until_still()
        running = [node for node in self.nodes if node.is_running()]
        for node in self.nodes:
            node.kill()
            node.skipped_seconds += seconds
        for node in running:
            node.start()
        if running == self.nodes:
            self.client.wait_until_ready(timeout=self.timeout)

    def _wait_until_still(self) -> None:
        """The places answer at different moments, so one look could miss an agent that moves."""
        deadline = time.monotonic() + self.timeout
        while any(self._is_any_agent_moving() for _ in range(3)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"agents are still moving after {self.timeout:g} s")
            time.sleep(READY_POLL_SECONDS)

    def _is_any_agent_moving(self) -> bool:
        try:
            stuck = self.client.stuck(older_than=0)
        except Incomplete as incomplete:
            stuck = incomplete.answer
        return any(
            group["wait"]["cause"] not in RESTING_CAUSES
            and group["wait"]["towards"] not in stuck["unreachable"]
            and not group.get("trouble")
            for group in stuck["groups"]
        )

    def make_full(self, place: str) -> Undo:
        """Makes it refuse every arrival, until `make_room` or the end of a `with` block."""
        self.client.set_capacity(place, 0)
        return Undo(lambda: self.make_room(place))

    def make_room(self, place: str) -> None:
        self.client.set_capacity(place, CAPACITY)

    def make_unreachable(self, place: str) -> Undo:
        """Kills its node, until `make_reachable` or the end of a `with` block. Its data stays.

        Hops to it are in doubt meanwhile. Other places go on, but `depot-0` keeps the record of
        every launch, so without that one no launch can begin or be seen to end.
        """
        self._node_of(place).kill()
        return Undo(lambda: self.make_reachable(place))

    def make_reachable(self, place: str) -> None:
        """Returns when the place serves again."""
        self._node_of(place).start()
        self.client.table(place, "inventory").get("")

    def _node_of(self, place: str) -> Node:
        if self._is_replicated:
            raise Error("places share nodes in this cluster: leave out `nodes`, or kill nodes")
        if place not in self.places:
            raise Error(f"there is no place `{place}`, only {', '.join(self.places)}")
        return self.nodes[self.places.index(place)]

    def _init(self, nodes: int, first_port: int) -> None:
        places = self._sweeper.directory / "places.csv"
        with places.open("w", encoding="utf-8", newline="") as file:
            csv.writer(file).writerows([name] for name in ["name", *self.places])
        command: Sequence[str | Path] = [
            *(self.binary, "cluster", "init", self.directory),
            *(f"--nodes={nodes}", f"--places-file={places}"),
            *(f"--base-port={first_port}", f"--capacity={CAPACITY}"),
        ]
        log = self._sweeper.directory / "init.log"
        with log.open("wb") as output:
            if self._sweeper.spawn(command, output).wait() != 0:
                raise Error(f"cannot make a cluster: {log.read_text().strip()}")
        if not self._is_replicated:
            _give_each_place_a_node(self.directory / "cluster.json")

    def _wait_until_ready(self) -> None:
        """Founds the cluster. A node that cannot start is reported at once, in its own words."""
        command: Sequence[str | Path] = [
            *("env", "-u", "WAYPOINT_TOKEN"),
            *(self.binary, "cluster", "found", "--cluster", self.directory),
        ]
        log = self._sweeper.directory / "found.log"
        with log.open("wb") as output:
            founder = self._sweeper.spawn(command, output)
        deadline = time.monotonic() + self.timeout
        while founder.poll() is None:
            self.check()
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster did not start: {log.read_text().strip()}")
            time.sleep(READY_POLL_SECONDS)
        if founder.returncode != 0:
            self.check()
            raise Error(f"cannot start the cluster: {log.read_text().strip()}")


def _give_each_place_a_node(file: Path) -> None:
    description = json.loads(file.read_text())
    map = description["map"]
    for number, (node, place) in enumerate(zip(map["nodes"], map["places"])):
        place["replicas"] = [number]
        # The cluster would soon give the place more replicas, but it never looks outside a region.
        place["region"] = node["region"] = place["listing"]["name"]
    map["homes"] = 1
    description["checksum"] = checksum(description)
    file.write_text(json.dumps(description, indent=2))
