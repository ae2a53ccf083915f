"""Nodes whose power can be cut. Each has its data on a loop file system of its own."""

import contextlib
import ctypes
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import crew
import harness
from harness import execute, succeeded
from nodes import Nodes

FS_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING_THE_JOURNAL = struct.pack("I", 2)
WRITE_AND_WAIT = 7  # The flags of sync_file_range.
BOOKMARKS = Path("/dev/shm/waypoint-0")
libc = ctypes.CDLL(None)


def keep_bookmarks_apart():
    """What nodes keep until a reboot then lives, and ends, with the run's mount namespace."""
    BOOKMARKS.mkdir(mode=0o700, exist_ok=True)
    succeeded(execute(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", BOOKMARKS]))


class PoweredNodes(Nodes):
    VOLUME_SIZE = "4G"
    MKFS_FLAGS = ()

    def volume(self, node):
        volume = self.folder / f"{node}.volume"
        with self._lock:
            if volume.name not in os.listdir(self.folder):
                volume.mkdir()
                image = volume.with_suffix(".image")
                succeeded(execute(["mkfs.ext4", "-q", *self.MKFS_FLAGS, image, self.VOLUME_SIZE]))
                self._mount(volume)
        return volume

    def _mount(self, volume):
        image = volume.with_suffix(".image")
        succeeded(execute(["mount", "-o", "loop,discard,commit=600", image, volume]))

    def _data(self, node):
        return self.volume(node) / "data"

    def roll_back(self, node):
        self.wipe(node)
        shutil.move(self.folder / f"{node}.old", self._data(node))
        self._sync(node)

    def wipe(self, node):
        super().wipe(node)
        self._data(node).mkdir()
        self._sync(node)

    def _sync(self, node):
        succeeded(execute(["sync", "--file-system", self.volume(node)]))

    def cut_power(self, *nodes):
        """Kills the nodes, and loses what they have not synced: all of it, or some of its blocks."""
        with self._lock:
            for node in nodes:
                self.note("power cut", node)
                self.signal(signal.SIGKILL, node)
            for volume in map(self.volume, nodes):
                if self._rng.random() < 0.5:
                    self._write_back_some(volume)
                root = os.open(volume, os.O_RDONLY)
                fcntl.ioctl(root, FS_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL)
                os.close(root)
            self.kill(*nodes)
            for path in BOOKMARKS.iterdir():
                if path.suffix[1:] in nodes:
                    path.unlink()
            for volume in map(self.volume, nodes):
                self._unmount(volume)
                self._mount(volume)

    @contextlib.contextmanager
    def filled(self, node):
        """Another program takes all the room on the node's disk, and whatever the node then frees."""
        ballast, is_over = self.volume(node) / "ballast", threading.Event()

        def fill(file):
            for size in (1 << shift for shift in range(32, 11, -1)):
                with contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), ballast.stat().st_size, size)

        def keep_filling(file):
            while not is_over.wait(0.05):
                fill(file)

        self.note("fill disk", node)
        with open(ballast, "wb") as file:
            fill(file)
            filler = crew.start(keep_filling, file)
            time.sleep(5)
            yield
            is_over.set()
            filler.join()
        ballast.unlink()

    def _unmount(self, volume):
        """A child of the node may hold the file system for a moment."""
        harness.wait_until(lambda: not execute(["umount", volume]).returncode, "it is unmounted")

    def _write_back_some(self, volume):
        """As the kernel may have, at any time. So may it have committed the file system's journal."""
        for path in volume.rglob("*"):
            with contextlib.suppress(OSError), open(path, "rb") as file:
                offset, size = 0, path.stat().st_size
                while offset < size:
                    length = 4096 << self._rng.randrange(8)
                    if self._rng.random() < 0.7:
                        span = ctypes.c_int64(offset), ctypes.c_int64(length)
                        libc.sync_file_range(file.fileno(), *span, WRITE_AND_WAIT)
                    offset += length
        if self._rng.random() < 0.5:
            with open(volume / "other", "w") as other:
                os.fsync(other.fileno())

    def release_disks(self):
        for volume in self.folder.glob("*.volume"):
            subprocess.run(["umount", "--lazy", volume], capture_output=True, check=False)
