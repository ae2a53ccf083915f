"""Looking at the cluster. These calls wait for no place: each answer says what was out of reach."""

import time
from typing import Any

from .errors import Incomplete, Problem, Unavailable, is_transient
from .nodes import Nodes, Request
from .route import Route, chance

# No further node is asked after this.
SEARCH_SECONDS_MAX = 2.8
# For one node's answer. It waits 1.5 s for the others.
NODE_TIMEOUT_SECONDS = 2.2


def status(nodes: Nodes) -> dict[str, Any]:
    candidates = chance.sample(nodes.map_cache.nodes, len(nodes.map_cache.nodes))
    candidates.sort(key=nodes.seems_alive, reverse=True)
    started = time.monotonic()
    views: list[dict[str, Any]] = []
    refusal: Problem = Unavailable("no node answers", "`waypoint cluster up DIR` starts them")
    for node in candidates:
        try:
            views.append(nodes.ask(node, "/v1/status", NODE_TIMEOUT_SECONDS))
        except Problem as problem:
            # A node that runs knows more than one that is silent.
            says_why = isinstance(problem, Unavailable) and is_transient(refusal)
            if says_why or not is_transient(problem):
                refusal = problem
        # A node that sees only a minority may itself be the one that is cut off.
        has_majority = views and 2 * _count_up(views[-1]) >= len(views[-1]["nodes"])
        if has_majority or time.monotonic() - started > SEARCH_SECONDS_MAX:
            break
    if not views:
        raise refusal
    return max(views, key=_count_up)


def look(nodes: Nodes, path: str, **timeouts: Any) -> dict[str, Any]:
    """The first node may be cut off, or an election under way, so it asks twice if need be."""

    def ask() -> dict[str, Any]:
        view: dict[str, Any] = Route(nodes, **timeouts).call(Request("GET", path))
        return view

    answer = ask()
    if "error" in answer:
        answer = min(ask(), answer, key=lambda view: len(view["unreachable"]))
    if "error" in answer:
        incomplete = Incomplete(answer["error"]["message"], answer["error"]["remedy"])
        incomplete.answer = answer
        raise incomplete
    return answer


def _count_up(view: dict[str, Any]) -> int:
    return sum(node["up"] for node in view["nodes"])
