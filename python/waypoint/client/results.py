"""Reading a batch's outcomes, each exactly once.

The reader keeps a cursor for each home, which moves only as outcomes are handed to the caller. So
whatever is lost with a request is read again by the next, and nothing else is.

One request at one node reads all the homes, on the caller's own thread. When a home fails there,
the others get a little longer, and then those that are unfinished are asked for again, elsewhere.

When a home is lost, its stand-in lists the outcomes again from the start, in a new era. The reader
then skips the launches whose outcomes it has given already.
"""

import time
import zlib
from array import array
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from typing import Any

from .errors import (
    Forgotten, NoSuchBatch, PlaceLost, Problem, Silent, UnexpectedCount, is_transient,
    parse_problem,
)  # fmt: skip
from .launcher_watch import LauncherWatch
from .nodes import Nodes, Request
from .outcome import Outcome, parse_outcome
from .route import Route, refresh_map
from .values import batch_path, dump

CURSORS_MAX = 16_384
# How long the other homes are read on after one has failed.
LINGER_SECONDS = 2.0
# Usually no launcher is sending, and it is cheaper to find that out first.
FOLLOW_AFTER_SECONDS = 0.2
# How often a reader that follows a batch asks whether it has new homes.
HOMES_INTERVAL_SECONDS = 0.5


class Reader:
    def __init__(self, nodes: Nodes, batch: str, wait: bool, deadline: float | None) -> None:
        self._route = Route(nodes, deadline=deadline)
        self._batch = batch
        self._path = batch_path(batch, "pages")
        self._deadline = deadline
        self._wait = wait
        self._watch = LauncherWatch(nodes, batch, deadline)
        self._cursors: dict[str, dict[str, int]] = {}
        # Hashes of the ids that have been given. They move to the set only if a home is lost.
        self._recently_given = array("q")
        self._given: set[int] = set()
        # A held launch has no position, so any later line for it is skipped by its id.
        self._held: set[str] = set()
        self._unfinished: set[str] = set()
        self._lost_homes: set[str] = set()
        self._stand_ins: set[str] = set()
        self._lack_of_room: Problem | None = None
        self._is_known = False
        self._given_count = 0
        self._ended_places = self._count_ended_places()
        # The homes that this reading has asked for.
        self._asked: set[str] = set()
        # That of the last list of homes, and when to ask for the next.
        self._era: int | None = None
        self._list_homes_at = float("inf")

    def read(self, expect: int | None = None) -> Iterator[Outcome]:
        with closing(self._watch) as watch:
            if self._wait:
                yield from self._read_until_launchers_end()
                if not self._exists():
                    watch.wait_until_batch_may_exist()
                    yield from self._read_until_launchers_end()
            else:
                yield from self._read("now")
                if not self._exists():
                    watch.poll()
        # This comes first, because the report of a loss says that no other outcome is missing.
        if self._wait:
            self._watch.check_all_finished()
        self._report_losses()
        if not self._exists():
            message = f"there is no batch `{self._batch}`"
            raise NoSuchBatch(message, "`waypoint batches` lists the batches")
        if expect not in (None, self._given_count):
            raise UnexpectedCount(
                f"expected {expect} outcomes of `{self._batch}`, but found {self._given_count}",
                "check the number, and that the batch has been sent all of its input",
            )

    def _exists(self) -> bool:
        return self._is_known or bool(self._lost_homes) or self._watch.shows_that_batch_exists()

    def _read_until_launchers_end(self) -> Iterator[Outcome]:
        while True:
            waiting = self._watch.wait_in_background()
            waiting.join(FOLLOW_AFTER_SECONDS)
            yield from self._read("closed", goes_on=waiting.is_alive)
            waiting.join()
            self._watch.raise_failure()
            yield from self._read("ended")
            if not self._watch.may_have_more():
                return

    def _read(self, until: str, goes_on: Callable[[], bool] = lambda: True) -> Iterator[Outcome]:
        self._route.succeed()
        self._asked, self._unfinished = set(), set()
        while goes_on():
            if not self._find_homes():
                if until != "closed":
                    return
                # The batch has no home yet.
                self._route.check_deadline(f"the batch `{self._batch}`")
                time.sleep(FOLLOW_AFTER_SECONDS)
                continue
            try:
                problem = yield from self._page_request(until, goes_on)
            except Problem as error:
                problem = error
            if problem is not None:
                self._route.suffer(problem)

    def _find_homes(self) -> bool:
        """Says whether any home is unfinished, counting those that have been added."""
        is_last = bool(self._asked) and not self._unfinished
        era, homes = self._era, self._list_homes()
        has_lost_one = era not in (None, self._era)
        if homes is None:
            if is_last:
                refresh_map(self._route.nodes)
                ended, self._ended_places = self._ended_places, self._count_ended_places()
                has_lost_one |= ended != self._ended_places
            homes = self._route.nodes.map_cache.homes
        # A home that has been lost meanwhile may have been read from one of its old replicas.
        if has_lost_one:
            self._asked.clear()
        added = set(homes) - self._asked
        self._asked |= added
        self._unfinished |= added
        return bool(self._unfinished)

    def _list_homes(self) -> list[str] | None:
        """The homes that the batch's registries have recorded, or `None` if it may have any."""
        self._list_homes_at = float("inf")
        if not self._route.nodes.map_cache.has_registries:
            return None
        # With no home left to read, the reading may end on this answer.
        query = "" if self._unfinished else "?current=true"
        request = Request("GET", batch_path(self._batch, "homes") + query)
        known_era = self._route.nodes.map_cache.era
        try:
            answer = Route(self._route.nodes, deadline=self._deadline).call(request)
        except Problem as problem:
            if isinstance(problem, Forgotten) or is_transient(problem):
                raise
            # A node of the last release lacks the route. The homes give any other refusal again.
            return None
        # A list from an earlier era may come from the old replicas of a lost registry.
        if answer["era"] < known_era:
            return None
        homes: list[str] | None = answer["homes"]
        self._era = answer["era"]
        if homes is not None:
            self._list_homes_at = time.monotonic() + HOMES_INTERVAL_SECONDS
        return homes

    def _has_new_homes(self) -> bool:
        if time.monotonic() < self._list_homes_at:
            return False
        era, homes = self._era, self._list_homes()
        is_new = homes is None or era != self._era or not self._asked.issuperset(homes)
        # Only `_find_homes` acts on a new era.
        self._era = era
        return is_new

    def _count_ended_places(self) -> int:
        map_cache = self._route.nodes.map_cache
        return len(map_cache.homes) - len(map_cache.living_places)

    def _page_request(
        self, until: str, goes_on: Callable[[], bool]
    ) -> Generator[Outcome, None, Problem | None]:
        """Makes one request, and returns why any of its homes did not finish."""
        asked = sorted(self._unfinished)[:CURSORS_MAX]
        start = {"from": 0, "era": 0, "checksum": 0}
        cursors = [{"home": home, **self._cursors.get(home, start)} for home in asked]
        body = dump({"cursors": cursors, "until": until})
        request = Request("POST", self._path, body, reads_values=True)
        route, problem, leave_at = self._route, None, float("inf")
        timeout = route.timeout(request)
        # A home that is down has been reported by then, so a later silence is the agents' own.
        healthy_at = time.monotonic() + timeout + LINGER_SECONDS
        with route.nodes.send(route.pick(), request, timeout) as response:
            for page in response.lines():
                if page is not None and (retry_reason := self._note_losses(page)):
                    problem, leave_at = retry_reason, min(leave_at, time.monotonic() + LINGER_SECONDS)
                elif page is not None:
                    yield from self._deliver(page)
                if problem is None and time.monotonic() > healthy_at:
                    route.succeed()
                if time.monotonic() > leave_at:
                    break
                if not goes_on() or (until == "closed" and self._has_new_homes()):
                    return None
                if self._unfinished:
                    route.check_deadline(f"the batch `{self._batch}`")
        if self._unfinished.intersection(asked):
            return problem or Silent("a node's response was cut short")
        return None

    def _deliver(self, page: dict[str, Any]) -> Iterator[Outcome]:
        outcomes = page["outcomes"]
        checksum = self._cursors[page["home"]]["checksum"] if page["from"] > 0 else 0
        ids = "".join(each["id"] + "\n" for each in outcomes)
        self._cursors[page["home"]] = {
            "from": page["from"] + len(outcomes),
            "era": page["era"],
            "checksum": zlib.crc32(ids.encode(), checksum),
        }
        if page["era"] > 0:
            self._given.update(self._recently_given)
            del self._recently_given[:]
            outcomes = [each for each in outcomes if hash(each["id"]) not in self._given]
        if held := page.get("held", []):
            outcomes = outcomes + held
        outcomes = [each for each in outcomes if each["id"] not in self._held]
        self._held.update(each["id"] for each in held)
        self._recently_given.extend(hash(each["id"]) for each in outcomes)
        self._given_count += len(outcomes)
        yield from map(parse_outcome, outcomes)
        if page["finished"]:
            self._unfinished.remove(page["home"])
        # The empty pages of the homes that are up must not hide for ever that one is down.
        if page["outcomes"] or page["finished"]:
            self._route.succeed()

    def _note_losses(self, page: dict[str, Any]) -> Problem | None:
        """Makes a page that says that its home is lost into its last. Returns any other error."""
        self._is_known |= bool(page["outcomes"] or page["running"])
        problem = parse_problem(page["error"]) if "error" in page else None
        if isinstance(problem, PlaceLost):
            self._lost_homes.add(page["home"])
            if page["awaited"]:
                self._lack_of_room = problem
            page["finished"] = True
            return None
        if problem is not None and not is_transient(problem):
            raise problem
        if page.get("is_stand_in"):
            self._stand_ins.add(page["home"])
        return problem

    def _report_losses(self) -> None:
        """A batch of which no trace is left cannot be told from one that never was."""
        if self._lack_of_room is not None:
            raise self._lack_of_room
        homes = self._lost_homes or (set() if self._exists() else self._stand_ins)
        if homes:
            names = ", ".join(sorted(homes))
            raise PlaceLost(
                f"launches of `{self._batch}` that started at {names} may be missing, since they "
                "may have left no trace anywhere else",
                "repeat the original launch, which runs nothing twice and gives every lost launch "
                "an outcome",
            )
