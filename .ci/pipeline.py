"""Runs stages side by side, as far as their order and the machine's cores allow."""

import contextlib
import enum
import os
import re
import resource
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import failures
from starvation import Monitor

CORES = len(os.sched_getaffinity(0))
POLL_EVERY_S = 0.2
GRACE_S = 10
FAILURE_LINES = 60
# Most waits of a test of real processes give up within this time.
LOOK_BACK_S = 180
SUMMARY = re.compile(r"test result: \w+\. [1-9]|test .*FAILED")


class Priority(enum.Enum):
    """Tests of real processes have time limits, so all other work gives way to them."""

    NORMAL = ()
    LOW = ("nice", "-n", "15")
    IDLE = ("chrt", "--idle", "0")


class Verdict(enum.Enum):
    PASSED = "passed"
    FAILED = "FAILED"
    BLOCKED = "NOT RUN"


@dataclass(frozen=True)
class Stage:
    name: str
    script: str
    needs: tuple[str, ...] = ()
    """The stages that must have passed first."""
    after: tuple[str, ...] = ()
    """The stages that must have ended first, if they are run at all."""
    priority: Priority = Priority.NORMAL
    cores: float = 0
    """How many cores are set aside for it."""


class Pipeline:
    def __init__(self, stages: list[Stage], logs: Path) -> None:
        self._stages = {stage.name: stage for stage in stages}
        self._logs = logs
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._verdicts: dict[str, Verdict] = {}
        self._began = time.monotonic()
        self._started_s: dict[str, float] = {}
        self._took_s: dict[str, float] = {}
        self._cpu_s: dict[str, float] = {}
        self._monitor = Monitor()
        self._failures: dict[str, failures.Watch] = {}

    def run(self) -> bool:
        self._logs.mkdir(parents=True, exist_ok=True)
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.default_int_handler)
        try:
            while len(self._verdicts) < len(self._stages):
                for stage in self._stages.values():
                    self._advance(stage)
                time.sleep(POLL_EVERY_S)
        except KeyboardInterrupt:
            self._say("interrupted")
        finally:
            self._interrupt()
        return self._report()

    def _advance(self, stage: Stage) -> None:
        if process := self._running.get(stage.name):
            self._failures[stage.name].look()
            cpu_s_before = _cpu_s_of_ended_children()
            if process.poll() is not None:
                self._cpu_s[stage.name] = _cpu_s_of_ended_children() - cpu_s_before
                self._finish(stage.name, passed=process.returncode == 0)
        elif stage.name not in self._verdicts and self._is_due(stage):
            if any(self._verdicts[name] != Verdict.PASSED for name in stage.needs):
                self._verdicts[stage.name] = Verdict.BLOCKED
            elif self._fits(stage):
                self._start(stage)

    def _is_due(self, stage: Stage) -> bool:
        return self._stages.keys() & {*stage.needs, *stage.after} <= self._verdicts.keys()

    def _fits(self, stage: Stage) -> bool:
        wanted = [stage.cores, *(self._stages[name].cores for name in self._running)]
        return sum(min(cores, CORES) for cores in wanted) <= CORES

    def _start(self, stage: Stage) -> None:
        self._say(f"{stage.name} begins")
        command = [*stage.priority.value, "sh", "-euxc", stage.script]
        with open(self._log(stage.name), "wb") as log:
            self._running[stage.name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
        self._started_s[stage.name] = self._now_s()
        self._failures[stage.name] = failures.Watch(self._log(stage.name))

    def _finish(self, name: str, passed: bool) -> None:
        _signal_group(self._running.pop(name), signal.SIGKILL)
        self._failures[name].look()
        self._verdicts[name] = Verdict.PASSED if passed else Verdict.FAILED
        self._took_s[name] = self._now_s() - self._started_s[name]
        self._say(f"{name} {self._verdicts[name].value} in {_clock(self._took_s[name])}")
        lines = self._log(name).read_text(errors="replace").strip().splitlines()
        tail = 1 if passed else FAILURE_LINES
        print(*filter(SUMMARY.match, lines[:-tail]), *lines[-tail:], sep="\n", flush=True)

    def _interrupt(self) -> None:
        for process in self._running.values():
            _signal_group(process, signal.SIGINT)
        for name, process in list(self._running.items()):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(GRACE_S)
            self._finish(name, passed=False)

    def _report(self) -> bool:
        print(f"\n{'stage':<14} {'began':>6} {'took':>6} {'cores':>6}")
        troubles = []
        for name in self._stages:
            verdict = self._verdicts.get(name, Verdict.BLOCKED)
            began, took = (_clock(times.get(name, 0)) for times in (self._started_s, self._took_s))
            cores = self._cpu_s.get(name, 0) / self._took_s.get(name, 1)
            print(f"{name:<14} {began:>6} {took:>6} {cores:>6.1f}  {verdict.value}")
            if verdict == Verdict.FAILED:
                troubles.append(f"{name} FAILED. See {self._log(name)}")
                log = self._log(name).read_text(errors="replace")
                excerpt = failures.excerpt(log)
                troubles += [f"    {line}" for line in excerpt + self._starvation(name, excerpt)]
            elif verdict == Verdict.BLOCKED:
                troubles.insert(0, f"{name} was NOT RUN.")
        print(f"\nIt took {_clock(self._now_s())} on {CORES} cores. The logs are in {self._logs}.")
        print("\n".join(troubles) or "Every stage passed.")
        return not troubles

    def _starvation(self, name: str, excerpt: list[str]) -> list[str]:
        """How long processes waited before each failure of real processes that the excerpt names."""
        if not self._stages[name].cores:
            return []
        began = self._began + self._started_s[name]
        windows = {
            test: (max(began, at - LOOK_BACK_S), at)
            for test, at in self._failures[name].times.items()
            if any(test in line for line in excerpt)
        } or {name: (began, began + self._took_s[name])}
        return [f"{test} failed: {self._monitor.describe(*it)}" for test, it in windows.items()]

    def _log(self, name: str) -> Path:
        return self._logs / f"{name}.log"

    def _now_s(self) -> float:
        return time.monotonic() - self._began

    def _say(self, text: str) -> None:
        print(f"[{_clock(self._now_s()):>5}] {text}", flush=True)


def _signal_group(process: subprocess.Popen[bytes], number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, number)


def _cpu_s_of_ended_children() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def _clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"
