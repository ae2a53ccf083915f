"""Listing the launches that pass a filter."""

from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import urlencode

from .errors import Incomplete, Invalid, Problem, Silent, Unavailable, is_transient, parse_problem
from .labels import check_labels
from .nodes import Nodes, Request
from .route import Route
from .values import check_name

# How long a node waits for a place before it leaves that out.
PLACE_TIMEOUT_SECONDS = 8.0


def query_for(
    batches: Iterable[str],
    id: str | None,
    labels: Mapping[str, str] | None,
    status: str | Iterable[str],
    waiting: str | None,
    since: datetime | timedelta | None,
    limit: int | None,
) -> str:
    if isinstance(since, timedelta):
        since = datetime.now(UTC) - since
    if not isinstance(since, datetime | None):
        raise Invalid(f"`since` must be a datetime or a timedelta, not {type(since).__name__}")
    pairs: list[tuple[str, object]] = [("batch", check_name("a batch's name", each)) for each in batches]
    pairs += [("label", f"{key}={value}") for key, value in check_labels({} if labels is None else labels).items()]
    pairs += [("status", each) for each in ([status] if isinstance(status, str) else status)]
    pairs += [("id", None if id is None else check_name("a launch's id", id)), ("waiting", waiting), ("limit", limit)]
    pairs += [("since", since and max(since.timestamp(), 0.0))]
    return urlencode([pair for pair in pairs if pair[1] is not None])


def list_launches(nodes: Nodes, query: str) -> Iterator[dict[str, Any]]:
    """Once the list has begun, another try would repeat launches."""
    route, request = Route(nodes, first_timeout=PLACE_TIMEOUT_SECONDS), Request("GET", f"/v1/launches?{query}")
    has_begun, gap = False, None
    while True:
        try:
            with nodes.send(route.pick(), request, route.timeout(request)) as response:
                for line in filter(None, response.lines()):
                    if "error" in line:
                        gap = line
                    else:
                        has_begun = True
                        yield line
            break
        except Problem as error:
            problem = error
        if has_begun:
            raise Unavailable(f"the list is not whole: {problem.message}") if isinstance(problem, Silent) else problem
        route.suffer(problem)
    if gap:
        problem = parse_problem(gap["error"])
        if not is_transient(problem):
            raise problem
        incomplete = Incomplete(problem.message, problem.remedy)
        incomplete.answer = gap
        raise incomplete
