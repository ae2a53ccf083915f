"""Retrying held launches."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .errors import Error, parse_problem
from .nodes import Nodes, Request, Response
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


def retry(nodes: Nodes, batch: str, fields: Mapping[str, object]) -> Retried:
    # With this number, a repeat of the request retries no launch again.
    body = dump({**fields, "once": chance.getrandbits(53)})
    request = Request("POST", batch_path(batch, "retry"), body)
    _, answer = Route(nodes).call_somewhere(request, _read_answer)
    refusals = {each["id"]: each["reason"] for each in answer["refusals"]}
    return Retried(answer["retried"], answer["refused"], refusals)


def _read_answer(response: Response) -> dict[str, Any]:
    answer: dict[str, Any] = response.whole()
    if "error" in answer:
        raise parse_problem(answer["error"])
    return answer
