"""A client for a Waypoint cluster, which rides out failures.

Every request can be repeated at any node: a launch is named by its id, a write by its session, and
a read of results by its cursors. So the client has one answer to every failure, which is to ask
again, elsewhere if need be. It gives up only on what no retry could mend, such as bad input. While
it is held up, it says what for through the logger `waypoint`.

`wire` is one connection. `nodes` carries one request to one node, and knows which nodes are alive.
`route` decides where and when to try next. The other modules are the calls themselves.
"""

from .client import Client
from .errors import (
    AnswersGone,
    ConditionFailed,
    Conflict,
    Error,
    Forbidden,
    Forgotten,
    Incomplete,
    Internal,
    Invalid,
    LaunchEnded,
    LeaseExpired,
    NoCluster,
    NoSuchBatch,
    NoSuchLaunch,
    NoSuchPlace,
    NoSuchSchedule,
    NoSuchTable,
    NotHeld,
    PlaceLost,
    PlaceRetired,
    Problem,
    ResourceUnusable,
    SessionExpired,
    StaleCursor,
    StillRunning,
    TooLarge,
    Unauthorized,
    Unavailable,
    UnexpectedCount,
    WrongCluster,
)
from .launches import Launch, Limits
from .outcome import Failure, LaunchFailed, Outcome
from .program import Program
from .retries import Retried, RetryRefused
from .tables import Operation, Row, Table

__all__ = [
    "Client", "Conflict", "LaunchEnded", "ResourceUnusable",
    "NoSuchSchedule", "NotHeld", "Retried", "RetryRefused",
    "Error", "Failure", "Forbidden", "Forgotten", "Incomplete", "Internal", "Invalid",
    "Launch", "LaunchFailed", "LeaseExpired", "Limits", "NoCluster", "NoSuchBatch", "NoSuchLaunch",
    "NoSuchPlace", "NoSuchTable", "Operation", "Outcome", "PlaceLost", "PlaceRetired", "Problem",
    "Program", "Row", "SessionExpired", "StaleCursor", "StillRunning", "Table", "TooLarge", "Unauthorized",
    "Unavailable", "UnexpectedCount", "WrongCluster", "AnswersGone", "ConditionFailed",
]  # fmt: skip
