"""A temporary directory and the processes that use it, cleared away however their owner ends.

A process that is killed runs no teardown, but the kernel still closes its pipes. So two shells each
wait for the end of a pipe that nobody writes to:

- The *killer* leads the process group that every node joins. Only the owner holds its pipe, and at
  the end of that it kills the group, itself included.
- The *remover's* pipe is held by the owner and by every node. So it removes the directory only when
  nothing can write there any more. A node that `waypoint node add` or `cluster up` started is in no
  such group, but has a pid file: so the remover first has `cluster down` stop those.

Neither is in the owner's process group, so a signal to that does not stop them.
"""

import os
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import IO

# A group that loses its parent while one member is frozen gets SIGHUP.
_KILLER = "trap '' HUP INT TERM; read -r line; kill -KILL 0"
_REMOVER = """trap '' HUP INT TERM; read -r line
for pid in "$1"/*/*.pid; do [ -e "$pid" ] && "$2" cluster down "${pid%/*}"; done
rm -rf -- "$1"
"""


class Sweeper:
    def __init__(self, binary: Path) -> None:
        self._binary = binary
        self.directory = Path(tempfile.mkdtemp(prefix="waypoint-"))
        self._remover = self._start_shell(_REMOVER)
        self._killer = self._start_shell(_KILLER)
        self._children: list[subprocess.Popen[bytes]] = []

    def spawn(self, command: Sequence[str | Path], output: IO[bytes]) -> subprocess.Popen[bytes]:
        # A node never reads its standard input, so that is where it holds the remover's pipe.
        child = subprocess.Popen(
            command,
            stdin=self._remover.stdin,
            stdout=output,
            stderr=output,
            process_group=self._killer.pid,
        )
        self._children.append(child)
        return child

    def close(self) -> None:
        """Returns when the processes and the directory are gone."""
        # Not by their pipes, which a test that has forked may have passed on.
        os.killpg(self._killer.pid, signal.SIGKILL)
        for child in self._children:
            child.wait()
        self._killer.communicate()
        self._remover.communicate(b"\n")

    def _start_shell(self, script: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            ["/bin/sh", "-c", script, "sweeper", self.directory, self._binary],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            process_group=0,
        )
