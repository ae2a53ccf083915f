"""The calls themselves."""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import asdict
from datetime import datetime, timedelta
from typing import Any, Literal, Self, get_args
from urllib.parse import urlencode

from . import bulk, finding, retries, schedules, status
from .directory import Directory
from .errors import Invalid, Problem, Unavailable
from .launches import Launcher, LaunchLike, Limits, OnFailure, first_id
from .launchers import Reporter
from .nodes import Nodes, Request, Response
from .outcome import Outcome, Status, parse_outcome
from .program import ProgramLike, Upload, as_program
from .results import Reader
from .retries import Retried, RetryRefused
from .route import Route, check_place, deadline_after, refresh_map
from .schedules import Duration, Overlap, Time, rfc_3339, seconds
from .senders import Senders
from .tables import Row, Sessions, Table
from .values import batch_path, check_name, dump, launch_path, path

# How long `places` tries to have its list confirmed.
CONFIRM_SECONDS_MAX = 3.0
# A node may need this long to write out the whole state of a large agent.
FULL_STATE_TIMEOUT_SECONDS = 128.0


class Client:
    """Talks to a cluster, and waits out whatever is down. Threads and forks may share it.

    `cluster` is the cluster's directory, or by default `WAYPOINT_CLUSTER`. `token` is an owner's,
    or by default `WAYPOINT_TOKEN`, or else the operator's from the directory. No node has to be up.

    With a `timeout`, a call that failures have held up for so many seconds raises `Unavailable`.
    With `decimals`, a number in a row or a result that has a fraction or an exponent is a `Decimal`.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None = None,
        *,
        token: str | None = None,
        # A timeout gives the caller an error in place of a wait without end. So does one that is given to a single
        # call. Both are off so that the client waits out whatever is down. Set one if the caller has something better
        # to do than wait. No journal entry covers that choice, and the gain was not measured.
        timeout: float | None = None,
        decimals: bool = False,
    ) -> None:
        self._nodes = Nodes(Directory(cluster, token), timeout, decimals)
        self._sessions = Sessions(self._nodes)
        self._senders = Senders(self._nodes)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self, batch: str | None = None) -> None:
        """Closes the connections that are idle, or with a `batch`, does what `waypoint close` does.

        That gives up the batch's unfinished launchers, so that `results` can succeed without them.
        What they have launched runs on, but they can add no more.
        """
        if batch is None:
            return self._nodes.close()
        # A try that arrives late must not close a launcher that has begun since.
        route = Route(self._nodes)
        launchers = route.call(Request("POST", batch_path(batch, "settle"), b"{}"))["launchers"]
        body = dump({"launchers": [each["id"] for each in launchers["unfinished"]]})
        route.call(Request("POST", batch_path(batch, "close"), body))

    # Launches

    def launch(
        self,
        program: ProgramLike,
        batch: str,
        launches: Iterable[LaunchLike],
        *,
        name: str | None = None,
        limits: Limits = Limits(),
        on_failure: OnFailure = "fail",
        on_acknowledged: Callable[[str], object] | None = None,
    ) -> int:
        """Starts an agent for each `(id, place, args)`, and returns how many once all are durable.

        A fourth item is the launch's labels, a dict of strings by which `launches` can find it.

        It reads `launches` no faster than the cluster takes them. The first launch with an id wins,
        so it is safe to call again with the same input. A bad launch raises, once all before it are
        durable. Launches that differ from the first with their id raise `Conflict`, and ids that a
        loss has left in doubt `PlaceLost`, once all the others are. Each is logged when it is refused.

        If the call ends before its input does, `results` fails until a later call with the same
        `name` has finished, or until `close`. The name is by default the first launch's id.

        With `on_failure="hold"`, an agent that fails loses its step, and waits for `retry` or `cancel`.

        `on_acknowledged` gets each id when it is durable: on other threads, but one at a time.
        What it raises ends the call.
        """
        check_name("a batch's name", batch)
        if name is not None:
            check_name("a launcher's name", name)
        if on_failure not in get_args(OnFailure):
            raise Invalid(f"`on_failure` must be 'fail' or 'hold', not {on_failure!r}")
        with Reporter(self._nodes, batch, name, first_id(launches)) as reporter:
            upload = Upload(self._nodes, as_program(program), asdict(limits))
            launcher = Launcher(
                self._nodes, reporter, upload, batch, limits, on_failure, on_acknowledged
            )
            count = launcher.run(launches)
        # The whole input has been sent, so the launcher has finished even if some ids were refused.
        launcher.report_refused()
        launcher.report_conflicts()
        return count

    def results(
        self,
        batch: str,
        *,
        wait: bool = True,
        expect: int | None = None,
        status: Status | None = None,
        timeout: float | None = None,
    ) -> Iterator[Outcome]:
        """Gives each launch's outcome exactly once, as it ends, whatever fails meanwhile.

        It goes on until nobody is still launching into the batch and every launch has ended, or
        without `wait` gives only those that have. A launcher that has died holds it up for at most
        10 s. If any has not finished, it ends by raising `LeaseExpired`. It also raises
        `UnexpectedCount` unless there were exactly `expect` outcomes, `NoSuchBatch`, or
        `TimeoutError` if `timeout` seconds pass first.

        A held launch counts as ended. With `status`, only such outcomes are given, though `expect`
        counts them all.
        """
        if status not in (None, *get_args(Status)):
            raise Invalid(f"`status` must be 'done', 'failed' or 'held', not {status!r}")
        if expect is not None and (type(expect) is not int or expect < 0):
            raise Invalid(f"`expect` must be a number of outcomes, not {expect!r}")
        outcomes = Reader(self._nodes, batch, wait, deadline_after(timeout)).read(expect)
        return (each for each in outcomes if each.status == status) if status else outcomes

    def outcome(self, batch: str, id: str, *, timeout: float | None = None) -> Outcome:
        """Waits for one launch to end or be held, or raises `TimeoutError` after `timeout` seconds."""
        route, printed_bytes = Route(self._nodes, deadline=deadline_after(timeout)), 0
        while True:
            target = f"{launch_path(batch, id)}?from={printed_bytes}"
            progress = route.call(Request("GET", target, reads_values=True))
            if progress["outcome"] is not None:
                return parse_outcome(progress["outcome"])
            printed_bytes += len(progress["output"].encode())
            route.check_deadline(f"the launch `{id}` of `{batch}`")

    def send(self, batch: str, id: str, value: object) -> None:
        """Sends a JSON value to a launch's `main`, which gets it from `receive()` exactly once.

        It returns once the message is durable, or raises `LaunchEnded` or `NoSuchLaunch`.
        """
        self._senders.send(batch, id, value)

    def cancel(self, batch: str, id: str | None = None, *, kill: bool = False) -> None:
        """Raises `Cancelled` in each agent of a batch, or of one launch.

        With `kill`, the agents end without running their handlers, even if they are unwinding.
        """
        target = batch_path(batch) if id is None else launch_path(batch, id)
        request = Request("POST", f"{target}/cancel?kill=true" if kill else f"{target}/cancel")
        Route(self._nodes).change(request)

    def retry(
        self,
        batch: str,
        id: str | None = None,
        *,
        error: str | None = None,
        code: ProgramLike | None = None,
        keep_values: bool = False,
        ask_again: bool = False,
        limits: Limits = Limits(),
        dry_run: bool = False,
    ) -> Retried:
        """Resumes held agents from their last waits, and returns once that is durable.

        It takes the whole batch, one launch, or the agents that are held for one type of `error`.
        With `code`, they go on in that corrected program. With `keep_values` too, it may edit any
        code that they have run, although their values are not computed again.

        With `ask_again`, an agent makes its last wait again, if that was a `GET`, a call that raised
        `TimeoutError` or whose status is now in `retry_on`, or a refused hop.

        What `limits` leaves out stays as it is. If some launches cannot go on, it retries the others,
        and raises `RetryRefused`. A `dry_run` changes nothing, and returns those refusals instead.
        """
        fields = {"id": id, "error": error, "limits": asdict(limits), "dry_run": dry_run}
        if keep_values:  # A node of 0.3 refuses the field.
            fields["keep_values"] = True
        if ask_again:  # An earlier release refuses the field.
            fields["ask_again"] = True
        upload = None if code is None else Upload(self._nodes, as_program(code), asdict(limits))
        result = retries.retry(self._nodes, batch, fields, upload)
        if result.refused and not dry_run:
            raise RetryRefused(result)
        return result

    def batches(self) -> list[dict[str, Any]]:
        """Each batch's `name`, and how many of its launches are `running`, `held`, `done` or `failed`."""
        pages = [status.look(self._nodes, "/v1/batches")]
        while (after := pages[-1]["next"]) is not None:
            pages.append(status.look(self._nodes, f"/v1/batches?{urlencode({'after': after})}"))
        return [batch for page in pages for batch in page["batches"]]

    def launches(
        self,
        *batches: str,
        id: str | None = None,
        labels: Mapping[str, str] | None = None,
        status: str | Iterable[str] = (),
        waiting: str | None = None,
        since: datetime | timedelta | None = None,
        limit: int | None = None,
    ) -> Iterator[dict[str, Any]]:
        """What `waypoint list --json` prints: each launch that passes every filter, in any order.

        In `batches`, `*` stands for any text and `?` for one character. If a place does not answer,
        it gives the rest, and then raises `Incomplete`.
        """
        return finding.list_launches(self._nodes, finding.query_for(batches, id, labels, status, waiting, since, limit))

    def history(self, batch: str, id: str, *, agent: str | None = None) -> dict[str, Any]:
        """The `visits` of a launch's `main`, or of a child that is running or has failed.

        It raises `Incomplete` if the agent may be at a place that does not answer.
        """
        query = "" if agent is None else f"?{urlencode({'agent': agent})}"
        return status.look(self._nodes, launch_path(batch, id, "history") + query)

    def failures(self, batch: str) -> dict[str, Any]:
        """A batch's failures, in `groups` by their `type` and `line`, each with its `count`."""
        return status.look(self._nodes, batch_path(batch, "failures"))

    def forget(self, batch: str) -> None:
        """Frees a batch's outcomes, or raises `StillRunning`. Its name cannot be used again.

        If a try went unanswered, and may yet take effect, it raises `Unavailable` instead.
        """
        Route(self._nodes).change(Request("DELETE", batch_path(batch)))

    # Schedules

    def set_schedule(
        self,
        name: str,
        program: ProgramLike,
        *,
        cron: str,
        zone: str | None = None,
        place: str | None = None,
        overlap: Overlap | None = None,
        catch_up: Duration | None = None,
        late_after: Duration | Literal["next"] | None = None,
        keep: Duration | Literal["forever"] | None = None,
        limits: Limits = Limits(),
        on_failure: OnFailure | None = None,
    ) -> None:
        """Stores a program, which the cluster launches at each tick, as `waypoint schedule set` does.

        A setting that is `None` stays as it is, or has its default in a new schedule.
        """
        given = {"cron": cron, "zone": zone, "place": place, "overlap": overlap, "on_failure": on_failure}
        settings: dict[str, object] = {name: value for name, value in given.items() if value is not None}
        settings["limits"] = asdict(limits)
        durations = ("catch_up", catch_up, None), ("late_after", late_after, "next"), ("keep", keep, "forever")
        for what, duration, default in durations:
            if duration is not None:
                settings[f"{what}_seconds"] = None if duration == default else seconds(what, duration)
        schedules.store(self._nodes, name, settings, Upload(self._nodes, as_program(program), asdict(limits)))

    def schedules(self) -> list[dict[str, Any]]:
        """What `waypoint schedule list --json` prints."""
        pages = [self._call("GET", "/v1/schedules")]
        while (after := pages[-1]["next"]) is not None:
            pages.append(self._call("GET", f"/v1/schedules?{urlencode({'after': after})}"))
        return [schedule for page in pages for schedule in page["schedules"]]

    def schedule(self, name: str, *, after: Time | None = None, count: int = 5) -> dict[str, Any]:
        """A schedule's last `runs`, and its `next` times, which are the first `count` after a time or after now."""
        return dict(self._call("GET", schedules.target(name, count=count, **{"from": rfc_3339("after", after)})))

    def pause_schedule(self, name: str) -> None:
        """Skips the ticks that wait, and all others until `resume_schedule`."""
        schedules.change(self._nodes, "POST", name, "pause")

    def resume_schedule(self, name: str) -> None:
        """Lets a paused schedule make its later ticks."""
        schedules.change(self._nodes, "POST", name, "resume")

    def delete_schedule(self, name: str) -> None:
        """Its batches stay."""
        schedules.change(self._nodes, "DELETE", name)

    def run_schedule(self, name: str, *, at: Time | None = None) -> str:
        """Makes a tick now, or for the time `at`, and returns the name of its batch once that exists."""
        return str(schedules.change(self._nodes, "POST", name, "run", at=rfc_3339("at", at))["name"])

    # Tables

    def create_table(self, name: str) -> None:
        """At every place, unless it exists. `inventory` and `manifests` exist from the start."""
        self._change_table("PUT", name)

    def table(self, place: str, name: str) -> Table:
        """One place's table. Each write to it applies exactly once."""
        return Table(self._sessions, place, name)

    def load(self, table: str, rows: Iterable[tuple[str, str, object]]) -> int:
        """Puts each `(place, key, value)`, and returns their number once all are durable.

        Of two for one key, the later stands. A bad row raises, once all before it are durable.
        """
        return bulk.load(self._sessions, check_name("a table's name", table), rows)

    def dump(self, table: str, place: str | None = None) -> Iterator[Row]:
        """Every place's rows, or one's. Those of one place are one consistent, current view.

        A table may be larger than memory: a place's rows wait in a temporary file.
        """
        return bulk.dump(self._nodes, table, place)

    def tables(self) -> dict[str, int]:
        """How many rows each table has, at all places together."""
        return {each["name"]: each["rows"] for each in self._call("GET", "/v1/tables")["tables"]}

    def drop_table(self, name: str, *, force: bool = False) -> None:
        """At every place, if it exists. Without `force`, it must be empty."""
        self._change_table("DELETE", name, "?force=true" if force else "")

    def _change_table(self, method: str, name: str, query: str = "") -> None:
        """The request names the table's generation, so a late try cannot undo a later change."""
        target = path("tables", check_name("a table's name", name))
        headers = {"Waypoint-Generation": str(self._call("GET", f"{target}/generation")["generation"])}
        Route(self._nodes).change(Request(method, target + query, b"", headers), Response.last_word)

    # Outside resources

    def bind(self, name: str, place: str, *, check: bool = True, **binding: object) -> None:
        """Binds a name at a place. It takes the fields of a line of `waypoint resource bind`.

        With `check`, it raises `ResourceUnusable` unless a node can use the resource now.
        """
        target = path("places", place, "resources", name) + ("" if check else "?check=false")
        route, session = self._open_session_at(place)
        route.change(Request("PUT", target, dump(binding), {"Waypoint-Session": str(session)}))

    def unbind(self, name: str, place: str) -> None:
        """Calls that wait for the resource then raise `NoSuchResource`, or `InDoubt`."""
        route, session = self._open_session_at(place)
        target = path("places", place, "resources", name)
        route.change(Request("DELETE", target, headers={"Waypoint-Session": str(session)}))

    def _open_session_at(self, place: str) -> tuple[Route, int]:
        route = Route(self._nodes, check_place(self._nodes, place))
        return route, route.call(Request("POST", path("places", place, "sessions")))["session"]

    def resume_resource(self, name: str, place: str) -> dict[str, int]:
        """Accepts a restored database. Returns how many transactions are `lost` and `repeated`."""
        route, session = self._open_session_at(place)
        target = path("places", place, "resources", name, "resume")
        return dict(route.call(Request("POST", f"{target}?session={session}")))

    def resources(self) -> list[dict[str, Any]]:
        """What `waypoint resource list` prints. Raises `Incomplete` if a place does not answer."""
        return list(status.look(self._nodes, "/v1/resources")["resources"])

    # The cluster

    def places(self) -> list[str]:
        """The names of the places that take arrivals, in the order in which they were made.

        Scripts call this before they launch, and a launch must not wait for the metadata group. So
        if that is silent for a few seconds, any one place confirms that the list lacks none.
        """
        try:
            refresh_map(self._nodes, deadline_after(CONFIRM_SECONDS_MAX))
        except (TimeoutError, Unavailable):
            self._nodes.adopt(self._call("GET", "/v1/map?complete=true"))
        return list(self._nodes.map_cache.open_places)

    def status(self) -> dict[str, Any]:
        """What `waypoint status --json` prints, with `None` for what cannot be reached.

        It answers within about 5 s, and raises `Unavailable` if no node does.
        """
        return status.status(self._nodes)

    # `full` shows what a report cuts off, which is all but the first 400 bytes of each variable. One such report showed
    # 6 of 29 findings (journal/decisions/76-the-whole-state-of-a-failed-agent.md). No reason for its being off is recorded, but
    # the text can be huge: a state of 250 MB made a gigabyte (journal/bugs/H6-whole-state-as-text.md). Use it to recover
    # what a failed agent held.
    def inspect(self, batch: str, id: str, *, full: bool = False) -> dict[str, Any]:
        """A launch's `agents`: the `place` and `frames` of each, and its `wait`.

        `unlisted` counts the agents that are not shown. The reports on agents that have failed are
        in `failures` while the launch runs, and then in `outcome`. With `full`, each report has the
        agent's whole last durable state, with no variable cut short, and `outcome` has any `leftovers`,
        such as the messages that were never received.

        It raises `Incomplete` if an agent may be at a place that does not answer.
        """
        agents = launch_path(batch, id, "agents")
        if not full:
            return status.look(self._nodes, agents)
        timeout = FULL_STATE_TIMEOUT_SECONDS
        whole = f"{agents}?full=true"
        return status.look(self._nodes, whole, first_timeout=timeout, timeout_max=timeout)

    def stuck(self, older_than: float = 5) -> dict[str, Any]:
        """The waits that have lasted over so many seconds, in `groups` by their cause.

        It raises `Incomplete` if some places do not answer.
        """
        return status.look(self._nodes, f"/v1/stuck?older_than={older_than:f}")

    def wait_until_ready(self, *, timeout: float | None = None) -> None:
        """Returns once every place has shown that it can commit."""
        Route(self._nodes, deadline=deadline_after(timeout)).call(Request("GET", "/v1/ready"))

    def set_capacity(self, place: str, capacity: int) -> None:
        """Sets how many agents the place holds before it refuses arrivals."""
        route = Route(self._nodes, check_place(self._nodes, place))
        # With a session of its own, a late copy of this request cannot undo a newer change.
        session = route.call(Request("POST", path("places", place, "sessions")))["session"]
        body = dump({"capacity": capacity, "session": session})
        route.call(Request("PUT", path("places", place, "capacity"), body))

    def _call(self, method: str, path: str) -> Any:
        return Route(self._nodes).call(Request(method, path))
