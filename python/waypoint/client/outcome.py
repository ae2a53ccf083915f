"""How a launch ended, and how that reads when it failed."""

from dataclasses import dataclass, field
from typing import Any, Literal

from .errors import Error

Status = Literal["done", "failed", "held"]

# A fan-out tends to fail in one way many times over.
REPORTS_MAX = 10
# Runaway recursion has thousands, of which the innermost say the most.
FRAMES_MAX = 8


@dataclass(frozen=True)
class Failure:
    """The report on one agent that failed. `str` of it is for people."""

    type: str
    """The exception's class, or `Unsupported`, `BudgetExceeded`, `Cancelled` or `PlaceLost`."""
    message: str
    place: str
    traceback: str = field(repr=False)
    state: dict[str, Any] = field(repr=False)
    """Its `frames`, outermost first, with their `variables`, its `hops` and its `path`."""

    def __str__(self) -> str:
        lines = [self.traceback.rstrip(), f"Path: {_describe_path(self.state['path'])}"]
        for frame in self.state["frames"][-FRAMES_MAX:]:
            if frame["variables"]:
                lines.append(f"In {frame['function']} ({frame['file']}, line {frame['line']}):")
            lines.extend(f"  {name} = {value}" for name, value in frame["variables"].items())
        if memory := self.state.get("memory"):
            lines.append(f"Of its {memory['total_bytes']:,} bytes:")
            for holder in memory["holders"]:
                name = holder["variable"] or "unfinished expressions"
                lines.append(f"  {holder['bytes']:,} in {name}, of {holder['function']}")
        return "\n".join(lines)


def _describe_path(path: dict[str, Any]) -> str:
    gap = [f"({path['left_out']} more)"] if path["left_out"] else []
    return " -> ".join(path["places"][:1] + gap + path["places"][1:])


@dataclass(frozen=True)
class Outcome:
    """How a launch ended, or why it is held."""

    id: str
    status: Status
    result: Any
    """What `main` returned, or `None` if it failed."""
    error: Failure | None
    """The report on `main` if it failed, or on the first agent that is held."""
    output: list[str]
    """The lines that its agents printed."""
    failures: list[Failure]
    """The reports on its other agents that failed."""
    dead_letters: int
    """How many messages were never received."""
    output_incomplete: bool = False
    """Whether lines may be missing from `output`, as when an agent was lost with a place."""
    output_after_gap: list[str] = field(default_factory=list)
    """If letters were lost, `output` ends there, and this is what survives of the later lines."""
    labels: dict[str, str] = field(default_factory=dict)

    def check(self) -> Any:
        """Returns the result, or raises `LaunchFailed` if any of the launch's agents failed."""
        if self.error or self.failures:
            raise LaunchFailed(self)
        return self.result


class LaunchFailed(Error):
    """An agent of the launch failed. Its text is the agents' own tracebacks and variables."""

    def __init__(self, outcome: Outcome) -> None:
        super().__init__(outcome)
        self.outcome = outcome

    def __str__(self) -> str:
        reports = [self.outcome.error] if self.outcome.error else []
        reports += self.outcome.failures
        who, first = "the agent" if self.outcome.error else "a child", reports[0]
        parts = [f"{who} failed at {first.place} with {first.type}: {first.message}"]
        parts += map(str, reports[:REPORTS_MAX])
        if len(reports) > REPORTS_MAX:
            parts.append(f"... and {len(reports) - REPORTS_MAX} more.")
        return "\n\n".join(parts)


def parse_outcome(fields: dict[str, Any]) -> Outcome:
    return Outcome(
        id=fields["id"],
        status=fields["status"],
        result=fields.get("result"),
        error=_parse_failure(fields) if "error" in fields else None,
        output=fields["output"],
        failures=[_parse_failure(each) for each in fields["failures"]],
        dead_letters=fields["dead_letters"],
        output_after_gap=fields.get("output_after_gap", []),
        output_incomplete=fields.get("output_incomplete", False),
        labels=fields.get("labels", {}),
    )


def _parse_failure(fields: dict[str, Any]) -> Failure:
    error, place, state = fields["error"], fields["place"], fields["state"]
    return Failure(error["type"], error["message"], place, error["traceback"], state)
