"""Looking at the cluster. These calls wait for no place: each answer says what was out of reach."""

import queue
import threading
import time
from collections.abc import Iterator
from typing import Any

from .directory import Node
from .errors import Incomplete, Problem, Unavailable, is_transient
from .nodes import Nodes, Request
from .route import Route, chance

# No further node is asked after this.
SEARCH_SECONDS_MAX = 2.8
# For one node's answer. It waits 1.5 s for the others.
NODE_TIMEOUT_SECONDS = 2.2
# The number of probes at once doubles after each such interval with no answer.
HEDGE_SECONDS = 0.1
PROBES_MAX = 128


def status(nodes: Nodes) -> dict[str, Any]:
    views: list[dict[str, Any]] = []
    problems: list[Problem] = []
    for node in _answering(nodes, problems):
        try:
            views.append(nodes.ask(node, "/v1/status", NODE_TIMEOUT_SECONDS))
        except Problem as problem:
            problems.append(problem)
        # A node that sees only a minority may itself be the one that is cut off.
        if views and 2 * _count_up(views[-1]) >= len(views[-1]["nodes"]):
            break
    if not views:
        raise _explain(problems)
    return max(views, key=_count_up)


def _answering(nodes: Nodes, problems: list[Problem]) -> Iterator[Node]:
    """Probes ever more nodes at once, so that silent ones do not use up the time."""
    unasked = chance.sample(nodes.map_cache.nodes, len(nodes.map_cache.nodes))
    unasked.sort(key=nodes.seems_alive)
    deadline = time.monotonic() + SEARCH_SECONDS_MAX
    answers: queue.SimpleQueue[Node | Exception] = queue.SimpleQueue()
    at_once, asking = 1, 0

    def probe(node: Node) -> None:
        try:
            nodes.ask(node, "/v1/health", NODE_TIMEOUT_SECONDS)
        except Problem as problem:
            # Its frames would keep the client alive.
            problem.__context__ = None
            answers.put(problem.with_traceback(None))
        except Exception as error:  # noqa: BLE001 (It is raised in the caller.)
            answers.put(error)
        else:
            answers.put(node)

    while asking or (unasked and time.monotonic() < deadline):
        while unasked and asking < at_once and time.monotonic() < deadline:
            threading.Thread(target=probe, args=(unasked.pop(),), daemon=True).start()
            asking += 1
        try:
            answered = answers.get(timeout=HEDGE_SECONDS)
        except queue.Empty:
            at_once = min(2 * at_once, PROBES_MAX)
            continue
        asking -= 1
        if isinstance(answered, Problem):
            problems.append(answered)
        elif isinstance(answered, Exception):
            raise answered
        else:
            yield answered
            if time.monotonic() > deadline:
                return


def _explain(problems: list[Problem]) -> Problem:
    # A node that runs knows more than one that is silent.
    reasons = [it for it in problems if isinstance(it, Unavailable) or not is_transient(it)]
    if reasons:
        return min(reasons, key=is_transient)
    return Unavailable("no node answers", "`waypoint cluster up DIR` starts them")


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
