#!/usr/bin/env python3
"""Power cuts on disks that have a write cache of their own. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import fcntl
import os
import re
import subprocess
import sys
from ctypes import c_int64
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from disks import (
    FS_IOC_SHUTDOWN,
    WITHOUT_FLUSHING_THE_JOURNAL,
    WRITE_AND_WAIT,
    Mains,
    cut_under_load,
    libc,
    run,
)
from harness import Failed, execute, main, require, wait_until
from stage import run_cases

IMAGE_BYTES = 2 << 30


class Cached(Mains):
    """Each disk is a file on a second file system, whose page cache stands for the disk's own cache. So a direct
    write lasts only once a sync has made the device flush."""

    options = "loop,commit=600"

    def __init__(self, nodes, places, syncs_are_lies=False, is_direct=True):
        super().__init__(nodes, places, syncs_are_lies, is_direct)

    def make_volume(self, node, volume):
        cache, platter = volume.with_suffix(".cache"), volume.with_suffix(".platter")
        cache.mkdir()
        run("truncate", "--size", "3G", platter)
        run("mkfs.ext4", "-q", platter)
        run("mount", "-o", "loop,commit=600,noinit_itable", platter, cache)
        (cache / "image").touch()
        volume.with_suffix(".image").symlink_to(cache / "image")
        super().make_volume(node, volume)

    def cut_disk(self, node):
        """Some of what is in the cache may have reached the platter."""
        cache = self.volume(node).with_suffix(".cache")
        with open(cache / "image", "rb") as image:
            if self.rng.random() < 0.5 and self.is_honest():
                offset = 0
                while offset < IMAGE_BYTES:
                    length = 4096 << self.rng.randrange(12)
                    if self.rng.random() < 0.5:
                        libc.sync_file_range(image.fileno(), c_int64(offset), c_int64(length), WRITE_AND_WAIT)
                    offset += length
            fcntl.ioctl(image, FS_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL)
        cache.with_suffix(".cut").touch()

    def is_honest(self):
        return "SYNCS_ARE_LIES" not in self.shim and "nobarrier" not in self.options

    def mount(self, volume):
        cache = volume.with_suffix(".cache")
        if volume.with_suffix(".cut").exists():
            wait_until(lambda: execute(["umount", cache]).returncode == 0, "the cache is dropped")
            run("mount", "-o", "loop,commit=600,noinit_itable", volume.with_suffix(".platter"), cache)
        run("mount", "-o", f"{self.options},noinit_itable", cache / "image", volume)

    def stop_flushing(self):
        """From now on the file systems do all of a sync but flush the disk's cache."""
        self.options += ",nobarrier"
        for node in self.nodes:
            run("sync", "--file-system", self.volume(node))
            run("mount", "-o", "remount,nobarrier", self.volume(node))

    def _close(self):
        for name in os.listdir(self.folder):
            if name.endswith(".cache"):
                subprocess.run(["umount", "--lazy", self.folder / name], capture_output=True, check=False)
        super()._close()


def direct_writes():
    seconds = float(os.environ.get("POWER_LOSS_S", "8"))
    return "; ".join(cut_under_load(nodes, seconds, is_direct=True, mains=Cached) for nodes in (3, 1))


def control_without_syncs():
    try:
        story = cut_under_load(3, 0, syncs_are_lies=True, is_direct=True, mains=Cached)
    except Failed as failure:
        require(re.search("lost|set its log aside", str(failure)), f"it failed for another reason: {failure}")
        return f"without syncs, {failure}"
    raise Failed(f"nothing was lost without syncs ({story})")


def lose_a_synced_row(site):
    site.load("inventory", [("depot-0", "early", 1)])
    site.stop_flushing()
    site.load("inventory", [("depot-0", "late", 1)])


def control_without_flushes():
    """The cache alone loses a write that the file system has finished with."""
    with Cached(1, 1) as site:
        lose_a_synced_row(site)
        site.cut_power("n0")
        site.restart("n0")
        require(site.dump("inventory") == {("depot-0", "early"): 1}, "the cache has lost nothing")
        return "the row is lost"


def lone_node_on_a_lying_disk():
    """Its cluster's directory is on an honest disk, which loses power too."""
    with Cached(1, 1) as site:
        site.kill("n0")
        honest = "n1"
        (site.folder / "n0.config").unlink()
        (site.folder / "n0.config").symlink_to(site.volume(honest) / "config")
        site.heal()
        lose_a_synced_row(site)
        site.cut_power("n0", honest)
        site.leaving.add("n0")
        site.restart("n0")
        wait_until(lambda: site.has_exited("n0") or site.is_healthy_within(1), "n0 exits or serves")
        require(site.has_exited("n0"), "n0 serves without a confirmed row")
        require("n0.started" in site.log("n0"), "n0 does not name its watermark")
        return "n0 does not start"


CASES = {
    "direct-writes": direct_writes,
    "control-without-syncs": control_without_syncs,
    "control-without-flushes": control_without_flushes,
    "lone-node-on-a-lying-disk": lone_node_on_a_lying_disk,
}

if __name__ == "__main__":
    if os.geteuid() == 0 and "DISKS_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
