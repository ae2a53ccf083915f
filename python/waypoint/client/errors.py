"""Why a call gave up: classes for the API's stable codes, and a few of the client's own."""

from collections.abc import Mapping
from typing import Any


class Error(Exception):
    """Everything that the client raises, but for `TimeoutError`."""


class NoCluster(Error):
    """No cluster is named, or its directory or token cannot be used."""


class Problem(Error):
    """A refusal, by a node or by the client's own checks. Its code is stable; its words are not."""

    code = ""

    def __init__(self, message: str, remedy: str = "") -> None:
        super().__init__(message, remedy)
        self.message = message
        self.remedy = remedy

    def __str__(self) -> str:
        # One of several lines is the compiler's, and has its own advice.
        is_whole = "\n" in self.message or not self.remedy
        return self.message if is_whole else f"{self.message}: {self.remedy}"


class Invalid(Problem):
    """The input is malformed, a program does not build, or the request cannot be carried out."""

    code = "invalid"


class TooLarge(Problem):
    """A value or a request is over its limit."""

    code = "too_large"


class Unauthorized(Problem):
    """The token is wrong or revoked."""

    code = "unauthorized"


class Forbidden(Problem):
    """The token is an owner's, and this is not that owner's to do."""

    code = "forbidden"


class WrongCluster(Problem):
    """What answers at a node's address belongs to another cluster."""

    code = "wrong_cluster"


class NoSuchPlace(Problem):
    """The cluster has no place of that name."""

    code = "no_such_place"


class NoSuchTable(Problem):
    """The table has not been created."""

    code = "no_such_table"


class NoSuchBatch(Problem):
    """Nothing has been launched under that batch's name."""

    code = "no_such_batch"


class NoSuchLaunch(Problem):
    """The batch has no launch with that id."""

    code = "no_such_launch"


class LaunchEnded(Problem):
    """The launch's `main` has ended, so it was not sent the message."""

    code = "launch_ended"


class ResourceUnusable(Problem):
    """A node cannot use the service or the database, so it was not bound."""

    code = "resource_unusable"


class Forgotten(Problem):
    """The batch has been forgotten, and its name cannot be used again."""

    code = "forgotten"


class StillRunning(Problem):
    """The batch cannot be forgotten yet."""

    code = "still_running"


class Conflict(Problem):
    """Some `ids` have been launched with another first place, other arguments or labels, or other source."""

    code = "conflict"
    ids: list[str]


class LeaseExpired(Problem):
    """A launcher has not finished, so a reader may lack outcomes. In a launcher: it was closed."""

    code = "lease_expired"


class UnexpectedCount(Problem):
    """The batch has another number of outcomes than the reader expected."""

    code = "unexpected_count"


class StaleCursor(Problem):
    """A home has gone back to an earlier state, and has lost outcomes that the reader has had."""

    code = "stale_cursor"


class SessionExpired(Problem):
    """Whether the write applied cannot be known."""

    code = "session_expired"


class AnswersGone(Problem):
    """The write has applied, but its answers are no longer kept."""

    code = "answers_gone"


class ConditionFailed(Problem):
    """A `check`, `min` or `max` does not hold, so nothing was written."""

    code = "condition_failed"


class PlaceLost(Problem):
    """A place that may have held launches of the batch has been declared lost."""

    code = "place_lost"


class PlaceRetired(Problem):
    """The place is gone, and its tables with it."""

    code = "place_retired"


class NotHeld(Problem):
    """The launch has no held agent, or none with that error."""

    code = "not_held"


class Unavailable(Problem):
    """The client's `timeout` ran out while it was retrying. The request may yet take effect."""

    code = "unavailable"


class Incomplete(Unavailable):
    """Some places did not answer `inspect` or `stuck`. What the others said is in `answer`."""

    answer: dict[str, Any]


class Internal(Problem):
    """A fault in Waypoint."""

    code = "internal"


class Silent(Problem):
    """One try came to nothing, because its node is dead, frozen or out of reach."""

    code = "silent"


_CLASSES = {each.code: each for each in Problem.__subclasses__()}
_TRANSIENT_CODES = {"silent", "unavailable", "busy", "unknown_program"}


def parse_problem(fields: Mapping[str, Any]) -> Problem:
    """A code that has no class, perhaps because it is newer than this package, is a `Problem`."""
    problem = _CLASSES.get(fields["code"], Problem)(fields["message"], fields["remedy"])
    problem.code = fields["code"]
    return problem


def is_transient(problem: Problem) -> bool:
    return problem.code in _TRANSIENT_CODES
