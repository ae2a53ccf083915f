"""One `waypoint serve` process of a throwaway cluster."""

import signal
import subprocess
from pathlib import Path

from waypoint.client import Error

from .sweeper import Sweeper

LAST_WORDS_MAX = 2048


class Node:
    """A node, which keeps its data through whatever is done to it."""

    def __init__(self, sweeper: Sweeper, binary: Path, directory: Path, name: str) -> None:
        self.name = name
        self.log = directory / f"{name}.log"
        self.skipped_seconds = 0.0
        """How far its clocks are ahead, from its next start on."""
        self._sweeper = sweeper
        self._command: list[str | Path] = [binary, "serve", directory, name]
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        """Starts it, unless it is running, and does not wait for it to serve."""
        if self._process is None:
            ahead = f"WAYPOINT_SKIPPED_SECONDS={self.skipped_seconds}"
            with self.log.open("ab") as log:
                self._process = self._sweeper.spawn(["env", ahead, *self._command], log)

    def is_running(self) -> bool:
        return self._process is not None

    def kill(self) -> None:
        """SIGKILL, and returns when the process is gone."""
        self._signal(signal.SIGKILL)
        if self._process is not None:
            self._process.wait()
            self._process = None

    def freeze(self) -> None:
        """SIGSTOP: its connections stay open, and nothing comes of them."""
        self._signal(signal.SIGSTOP)

    def thaw(self) -> None:
        """Undoes `freeze`."""
        self._signal(signal.SIGCONT)

    def check(self) -> None:
        """Raises, with the end of its log, if it has died by itself."""
        if self._process is not None and (status := self._process.poll()) is not None:
            last_words = self.log.read_text(errors="replace")[-LAST_WORDS_MAX:]
            raise Error(f"node {self.name} died with status {status}:\n{last_words}")

    def _signal(self, number: int) -> None:
        self.check()
        if self._process is not None:
            self._process.send_signal(number)
