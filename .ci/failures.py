"""Picks the failing tests and their messages out of a stage's log."""

import re
import time
from collections.abc import Iterator
from pathlib import Path

LINE_CHARACTERS_MAX = 400
MESSAGE_LINES_MAX = 8
TAIL_LINES = 20
PROGRAM = re.compile(r"(?m)^ +(?=Running |Doc-tests )")
OUTPUT_OF_TEST = re.compile(
    r"(?ms)^---- ([^\n]*) stdout ----\n(.*?)(?=^---- [^\n]* stdout ----$|^failures:$|\Z)"
)
PANIC = re.compile(
    r"(?ms)^thread '[^\n]* (panicked at .*?)(?=^stack backtrace:|^note: run with|\Z)"
)
NOISE = re.compile(r"\s*$|test .* \.\.\. (ok|ignored.*)$|\S+ \(\d+ s\) (holds|FAILS)")
# As `cargo test`, and then the cases, announce one.
FAILURE = re.compile(r"(?m)^test (\S+) \.\.\. FAILED$|^(\S+) \(\d+ s\) FAILS")


class Watch:
    """Notes when each failure appears in a growing log, on the monotonic clock."""

    def __init__(self, log: Path) -> None:
        self._log = log
        self._read_bytes = 0
        self.times: dict[str, float] = {}

    def look(self) -> None:
        with open(self._log, "rb") as log:
            log.seek(self._read_bytes)
            lines, newline, _ = log.read().rpartition(b"\n")
        self._read_bytes += len(lines + newline)
        for test, case in FAILURE.findall(lines.decode(errors="replace")):
            self.times[test or case] = time.monotonic()


def excerpt(log: str) -> list[str]:
    """Every tool but `cargo test` ends its own log with what has failed."""
    found = [line for part in PROGRAM.split(log)[1:] for line in _failures_of_program(part)]
    return [line[:LINE_CHARACTERS_MAX] for line in found or _lines(log)[-TAIL_LINES:]]


def _failures_of_program(text: str) -> Iterator[str]:
    rerun = re.search(r"(?m)^error: \w+ failed, to rerun pass (`.*`)", text)
    if not rerun:
        yield from re.findall(r"(?m)^test .* FAILED$", text)
        return
    outputs = OUTPUT_OF_TEST.findall(text)
    for name, output in outputs:
        yield f"{name}, in {rerun[1]}:"
        message = _lines("".join(PANIC.findall(output)))[:MESSAGE_LINES_MAX]
        yield from _indented(message or _lines(output)[-MESSAGE_LINES_MAX:])
    if not outputs:
        yield f"{rerun[1]} ended before its tests did:"
        yield from _indented(_lines(text[: rerun.start()])[-TAIL_LINES:])
        yield from _indented(re.findall(r"didn't exit successfully: .*` (\(.*)", text))


def _lines(text: str) -> list[str]:
    return [line for line in text.splitlines() if not NOISE.match(line)]


def _indented(lines: list[str]) -> list[str]:
    return [f"    {line}" for line in lines]
