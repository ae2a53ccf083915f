"""Retrying held launches."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .errors import Error, Problem
from .nodes import Nodes, Request
from .program import Upload
from .route import Route, chance
from .values import batch_path, dump

REFUSALS_SHOWN_MAX = 5


@dataclass(frozen=True)
class Retried:
    """What a retry did, or would do."""

    retried: int
    """How many launches go on."""
    refused: int
    """How many cannot, and stay held as they were."""
    refusals: dict[str, str]
    """The reasons for the first 10,000 of those, by id."""


class RetryRefused(Error):
    """Some launches cannot be retried. The others have been, as `result` says."""

    def __init__(self, result: Retried) -> None:
        super().__init__(result)
        self.result = result

    def __str__(self) -> str:
        reasons = [f"{id}: {reason}" for id, reason in self.result.refusals.items()]
        headline = f"{self.result.refused} of the launches cannot be retried"
        return "\n  ".join([headline, *reasons[:REFUSALS_SHOWN_MAX]])


def retry(nodes: Nodes, batch: str, fields: Mapping[str, object], code: Upload | None) -> Retried:
    # With this number, a repeat of the request retries no launch again.
    fields = {**fields, "once": chance.getrandbits(53)}
    answer = send_with_code(nodes, "POST", batch_path(batch, "retry"), fields, code)
    refusals = {each["id"]: each["reason"] for each in answer["refusals"]}
    return Retried(answer["retried"], answer["refused"], refusals)


def send_with_code(nodes: Nodes, method: str, target: str, fields: Mapping[str, object], code: Upload | None) -> Any:
    """Gives each node the program before it is sent the request that names it."""
    route = Route(nodes, first=code.first_node if code else None)
    while True:
        node = route.pick()
        try:
            request = Request(method, target, dump({**fields, "program": code.name_at(node) if code else None}))
            with nodes.send(node, request, route.timeout(request)) as response:
                return response.last_word()
        except Problem as problem:
            if code and problem.code == "unknown_program":
                code.note_unknown_at(node)
            route.suffer(problem)
