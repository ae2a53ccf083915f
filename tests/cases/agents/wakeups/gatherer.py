"""Ends with a large outcome, or keeps much at its home until it ends."""

from waypoint import AgentFailed, spawn


def check(item):
    raise ValueError(f"no stock of item {item}")


def report():
    return "x" * 1_000_000


def main(kind):
    if kind == "result":
        return "x" * 130_000_000
    if kind == "results":
        return sum(len(spawn(report).join()) for _ in range(200))
    failed = 0
    for child in [spawn(check, item) for item in range(10_000)]:
        try:
            child.join()
        except AgentFailed:
            failed += 1
    return failed
