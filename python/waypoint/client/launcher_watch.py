"""How a reader of results waits for a batch's launchers.

The reader polls the unfinished launchers, and gives one up when its beat has stopped rising. The
reader keeps that time itself, and leaves out outages, during which no launcher could report. Time
decides only how long it waits. Whether it succeeds depends on the *settlement* alone, which is
what all places together know of the launchers.
"""

import threading
import time
from typing import Any

from .errors import LeaseExpired
from .nodes import Nodes, Request
from .route import Abandoned, Route
from .values import batch_path, dump, name_some

# The id of the launcher that stands for the plan of a schedule's tick.
PLAN_LAUNCHER = "(schedule)"
POLL_SECONDS = 0.1
# A launcher that has died is waited for this long. The promise is 10 s.
SILENCE_SECONDS_MAX = 8.0
# However long a poll is held up, it counts as no more than this.
POLL_SECONDS_MAX = 1.0
# A launcher that was started together with the reader gets this long to make its first report.
GRACE_SECONDS = 0.25
# The same if the first poll was held up, because then the launcher is retrying too.
GRACE_AFTER_OUTAGE_SECONDS = 2.0
# The same if the batch does not exist yet, when the only other answer would be an error.
GRACE_FOR_NEW_BATCH_SECONDS = 5.0


class LauncherWatch:
    """Follows the launchers of one batch for a reader of its results.

    The reader waits until none sends, reads until every launch has ended, and repeats both for as
    long as `may_have_more` says so.
    """

    def __init__(self, nodes: Nodes, batch: str, deadline: float | None) -> None:
        self._closed = threading.Event()
        self._route = Route(nodes, abandoned=self._closed, deadline=deadline)
        self._batch = batch
        # As of the last answer.
        self._unfinished: list[dict[str, Any]] = []
        self._has_any = False
        # By id: the highest beat of each launcher, and the value of `_watched` when it was first seen.
        self._beats: dict[str, tuple[int, float]] = {}
        # The one with which the last wait ended.
        self._settlement: object = None
        # The seconds since the first poll was answered, without outages.
        self._watched = 0.0
        self._polled_at: float | None = None
        self._grace = GRACE_SECONDS
        self._failure: BaseException | None = None

    def close(self) -> None:
        self._closed.set()

    def wait_in_background(self) -> threading.Thread:
        """The thread ends once no launcher sends. Call `raise_failure` then, and nothing before."""

        def wait() -> None:
            try:
                while not self._try_to_settle():
                    self._pause()
            except BaseException as failure:  # noqa: BLE001
                self._failure = failure

        thread = threading.Thread(target=wait, daemon=True)
        thread.start()
        return thread

    def raise_failure(self) -> None:
        if self._failure is not None:
            raise self._failure

    def may_have_more(self) -> bool:
        """Says whether to read the batch again, because a launcher has been at work meanwhile."""
        self._count_time()
        while self._watched < self._grace:
            self._pause()
            self._count_time()
        return self._settle() != self._settlement

    def wait_until_batch_may_exist(self) -> None:
        """Returns when a launcher appears, or the grace for a new batch is over."""
        while not self._has_any and self._watched < GRACE_FOR_NEW_BATCH_SECONDS:
            self._pause()
            self.poll()
            self._route.check_deadline(f"the batch `{self._batch}`")

    def shows_that_batch_exists(self) -> bool:
        """A batch can exist without a launch: its launcher's input may be slow, or empty."""
        return self._has_any

    def check_all_finished(self) -> None:
        for each in self._unfinished:
            if each["id"] == PLAN_LAUNCHER and each["name"] is not None:
                raise LeaseExpired(
                    f"the plan of `{self._batch}` has failed with {each['name']}",
                    "launch the rest into the batch yourself, and accept it with `close`",
                )
        if self._unfinished:
            raise LeaseExpired(
                f"outcomes may be missing, because not every launcher of `{self._batch}` has "
                f"finished: {name_some([_describe(each) for each in self._unfinished])}",
                "repeat that launch, or give it up with `close`, and then read the results again",
            )

    def poll(self) -> None:
        asked_at = time.monotonic()
        launchers = self._route.call(Request("GET", batch_path(self._batch, "launchers")))
        if self._polled_at is None and time.monotonic() - asked_at > POLL_SECONDS_MAX:
            self._grace = GRACE_AFTER_OUTAGE_SECONDS
        self._note(launchers)

    def _try_to_settle(self) -> bool:
        self.poll()
        if any(map(self._may_send, self._unfinished)):
            return False
        self._settlement = self._settle()
        return not any(it["state"] == "sending" or self._may_send(it) for it in self._unfinished)

    def _may_send(self, launcher: dict[str, Any]) -> bool:
        highest, seen_at = self._beats[launcher["id"]]
        is_given_up = launcher["state"] == "silent" and launcher["beat"] == highest
        has_stopped = is_given_up or launcher["state"] == "failed"
        return not has_stopped and self._watched - seen_at < SILENCE_SECONDS_MAX

    def _settle(self) -> object:
        silent = [
            {"id": id, "beat": beat}
            for id, (beat, seen_at) in self._beats.items()
            if self._watched - seen_at >= SILENCE_SECONDS_MAX
        ]
        request = Request("POST", batch_path(self._batch, "settle"), dump({"silent": silent}))
        settlement = self._route.call(request)
        self._note(settlement["launchers"])
        return settlement

    def _note(self, launchers: dict[str, Any]) -> None:
        self._count_time()
        self._unfinished, self._has_any = launchers["unfinished"], launchers["has_any"]
        for launcher in self._unfinished:
            if self._beats.get(launcher["id"], (-1, 0.0))[0] < launcher["beat"]:
                self._beats[launcher["id"]] = launcher["beat"], self._watched

    def _count_time(self) -> None:
        earlier, self._polled_at = self._polled_at, time.monotonic()
        if earlier is not None:
            self._watched += min(self._polled_at - earlier, POLL_SECONDS_MAX)

    def _pause(self) -> None:
        if self._closed.wait(POLL_SECONDS):
            raise Abandoned


def _describe(launcher: dict[str, Any]) -> str:
    name = "one without a name" if launcher["name"] is None else repr(launcher["name"])
    return f"{name} ({launcher['state']})"
