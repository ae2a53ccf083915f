"""Nodes whose disks can be frozen or filled, each on a small loop file system of its own."""

import contextlib
import fcntl
import os
import shutil
import signal

import thaw
from power import PoweredNodes

FIFREEZE = 0xC0045877


class DiskedNodes(PoweredNodes):
    VOLUME_SIZE = "1G"
    MKFS_FLAGS = ("-m0",)

    def __init__(self, *args):
        super().__init__(*args)
        self._frozen = {}  # The open root of each frozen file system.

    def install(self, node, folder):
        """The nodes run as they do for a user who has changed no setting."""
        super().install(node, folder)
        (folder / "waypoint.toml").write_text("")
        del self.environment[node]["WAYPOINT_CACHE"]

    def restart(self, *nodes):
        """With the latest map, since an old one may name no node that remains."""
        with self._lock:
            for node in nodes:
                if node not in self._running and (self.folder / f"{node}.config").exists():
                    self.refresh_map(node)
            super().restart(*nodes)

    def kill(self, *nodes):
        """A process that waits for a frozen disk dies only once that is thawed."""
        with self._lock:
            for node in nodes:
                self.signal(signal.SIGKILL, node)
            for node in nodes:
                self._thaw(node)
            super().kill(*nodes)

    def freeze(self, node):
        """Every write and every sync on the disk blocks."""
        with self._lock:
            if node not in self._frozen:
                self.note("freeze disk", node)
                self._frozen[node] = root = os.open(self.volume(node), os.O_RDONLY)
                thaw.guard(root)
                fcntl.ioctl(root, FIFREEZE, 0)

    def _thaw(self, node):
        if (root := self._frozen.pop(node, None)) is not None:
            thaw.thaw(root)

    def fill(self, node, spare_bytes):
        self.mend(node)
        self.note("fill disk", node)
        with open(self.volume(node) / "ballast", "wb") as file:
            length, step = 0, 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), length, step)
                    length += step
                except OSError:
                    step //= 2
            file.truncate(max(0, length - spare_bytes))

    def mend(self, node):
        with self._lock:
            self._thaw(node)
            (self.volume(node) / "ballast").unlink(missing_ok=True)

    def wipe(self, node):
        self.mend(node)
        super().wipe(node)

    def copy_of(self, node):
        return self.folder / f"{node}.old"

    def snapshot(self, node):
        """The copy keeps none of the files' times, and may be rolled back to more than once."""
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.copy_of(node))
        self._copy(self._data(node), self.copy_of(node))

    def roll_back(self, node):
        self.wipe(node)
        self._copy(self.copy_of(node), self._data(node))

    def _copy(self, source, target):
        shutil.copytree(source, target, copy_function=shutil.copy, dirs_exist_ok=True)

    def release_disks(self):
        for node in list(self._frozen):
            self._thaw(node)
        super().release_disks()
