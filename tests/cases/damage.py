#!/usr/bin/env python3
"""Damage beneath the file system, and other errors of the disk. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import mmap
import os
import re
import resource
import subprocess
import sys
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from disks import MB, ROW_BYTES, Mounted, Site, SmallDisks, deletes, puts, run
from harness import main, require, seeded, wait_until
from stage import run_cases
from store import Rows, add_rows, store_files, stored_mb, value_of


class Devices(Mounted):
    """n0 has ext4 on a device whose bytes can be changed without its page cache knowing."""

    def make_volume(self, node, volume):
        if node == "n0":
            self.image = volume.with_suffix(".image")
            run("truncate", "--size", "400M", self.image)
            run("mkfs.ext4", "-q", "-b", "4096", self.image)
            run("mount", "-o", "loop", self.image, volume)

    def ask_debugfs(self, request):
        command = ["debugfs", "-R", request, self.image]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def flip(self, offset):
        with open(self.image, "r+b") as file, mmap.mmap(file.fileno(), 0) as device:
            device[offset] ^= 1

    def spoil(self, pattern):
        """Changes a bit near the start of these files, and leaves sound copies in the page cache."""
        run("fsfreeze", "--freeze", self.volume("n0"))
        try:
            paths = [it for it in self._data("n0").glob(pattern) if it.read_bytes()]
            require(paths, f"n0 has no {pattern}")
            for path in paths:
                if block := int(self.ask_debugfs(f"bmap <{path.stat().st_ino}> 0").split()[0]):
                    self.flip(4096 * block + 30)
        finally:
            run("fsfreeze", "--unfreeze", self.volume("n0"))


def require_repair(site, rows):
    wait_until((site._data("n0") / "damaged-1").exists, "n0 sets its data aside", 60)
    require(site.is_healthy_within(60), "n0 does not catch up")
    site.kill("n1")
    require(site.dump("inventory") == rows, "the rows are wrong after the repair")
    return "n0 repaired itself"


def wait_until_idle(site):
    """A log that has had no write for 8 s is rewritten, which would mend it."""

    def is_idle():
        data = site._data("n0")
        newer = ["find", data / "log", data / "store", "-newermt", "10 seconds ago"]
        return not subprocess.run(newer, capture_output=True, check=False).stdout

    wait_until(is_idle, "n0 stops writing", 90)


def beneath_the_cache(pattern):
    """The files are mapped, so that the kernel keeps them cached as it does those in use."""
    with Devices(3, 1) as site, ExitStack() as mapped:
        rows: Rows = {}
        add_rows(site, rows)
        require(site.dump("inventory") == rows, "the rows are wrong before the damage")
        wait_until_idle(site)
        for path in filter(os.path.getsize, site._data("n0").glob(pattern)):
            with open(path, "rb") as file:
                mapped.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).read()
        site.spoil(pattern)
        return require_repair(site, rows)


def identity_beneath_the_cache():
    with Devices(3, 3) as site:
        site.spoil("identity.json")
        wait_until(lambda: "identity_damaged" in site.log("n0"), "n0 notices", 40)
        wait_until_idle(site)
        site.kill("n0")
        run("umount", site.volume("n0"))
        run("mount", "-o", "loop", site.image, site.volume("n0"))
        site.restart("n0")
        require(site.is_healthy_within(60), "n0 does not come back")
        require(not (site._data("n0") / "damaged-1").exists(), "n0 has set its data aside")
        return "n0 wrote the file again"


def unreadable_inode():
    """The file system finds the damage first, and refuses to open the file."""
    with Devices(3, 3) as site:
        rows: Rows = {}
        add_rows(site, rows)
        wait_until_idle(site)
        site.kill("n0")
        inodes = [it.stat().st_ino for it in store_files(site, "n0")]
        run("umount", site.volume("n0"))
        for inode in inodes:
            found = re.search(r"block (\d+), offset (\w+)", site.ask_debugfs(f"imap <{inode}>"))
            site.flip(4096 * int(found[1]) + int(found[2], 16) + 8)
        run("mount", "-o", "loop", site.image, site.volume("n0"))
        site.restart("n0")
        return require_repair(site, rows)


def first_node_of_a_grown_cluster():
    with Site(1, 2) as site:
        for _ in range(2):
            site.add_node()
            site.command("status", "--wait-healthy", timeout_s=60)
        rows: Rows = {}
        add_rows(site, rows)
        wait_until_idle(site)
        for path in store_files(site, "n0"):
            os.truncate(path, path.stat().st_size // 2)
        return require_repair(site, rows)


def only_copy_while_a_node_is_added():
    with Site(1, 1) as site:
        add_rows(site, {})
        wait_until_idle(site)
        for path in store_files(site, "n0"):
            os.truncate(path, path.stat().st_size // 2)
        site.leaving.add("n0")
        site.add_node()
        set_aside = site._data("n0") / "damaged-1"
        wait_until(lambda: site.has_exited("n0") or set_aside.exists(), "n0 meets the damage", 60)
        require(not set_aside.exists(), "n0 has set the only copy aside")
        return "n0 stopped, and left its data"


def no_free_descriptor():
    """An idle node opens files to check them, and a busy one to flush."""
    with Site(3, 3) as site:
        rows: Rows = {}
        add_rows(site, rows)
        wait_until_idle(site)
        pid = site._running["n0"].pid
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        wait_until(lambda: "Too many open files" in site.log("n0"), "n0 runs out of files", 60)
        require("out_of_files" in site.log("n0"), "n0 does not wait")
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        add_rows(site, rows)
        require(site.is_healthy_within(60), "n0 does not go on")
        return "n0 waited"


def restart_around_a_deletion():
    with Site(3, 1) as site:
        keys = [f"k{number}" for number in range(400)]
        site.load("inventory", [("depot-0", key, value_of(key, 100_000)) for key in keys])
        wait_until_idle(site)
        require(stored_mb(site) > 15, "the rows have not been flushed")
        require(site.transact("n0", "depot-0", deletes(keys), 30)[0] == 200, "the deletion fails")
        site.kill("n0")
        site.restart("n0")
        wait_until(lambda: stored_mb(site) < 5, "n0's store shrinks", 60)
        return f"{stored_mb(site)} MB are left"


def crowded_disk(pattern):
    """The disk has no room for the damaged data beside a new copy."""
    rng = seeded("crowded")
    with SmallDisks(3, 1, 600) as site:
        for number in range(100):
            keys = [f"k{number}/{index}" for index in range(MB // ROW_BYTES)]
            require(site.insist("depot-0", puts(keys, rng), 60), "the rows do not fit")
        rows = site.dump("inventory", timeout_s=60)
        wait_until_idle(site)
        run("fallocate", "--length", (600 - site.used_mb()[0] - 220) * MB, site.volume("n0") / "other")
        require(site.is_healthy_within(60), "n0 is short of disk before the damage")
        for path in filter(os.path.getsize, site._data("n0").glob(pattern)):
            with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
                contents[30] ^= 1
        wait_until(lambda: "damaged_data_deleted" in site.log("n0"), "n0 deletes the damaged data", 90)
        return require_repair(site, rows)


def start_on_a_full_disk(pattern):
    """n0 finds the damage at its start, and has no room even for a file of one byte."""
    with Devices(3, 3) as site:
        rows: Rows = {}
        add_rows(site, rows)
        wait_until(lambda: store_files(site, "n0"), "n0 has a checkpoint", 60)
        site.kill("n0")
        (site._data("n0") / pattern).write_bytes(b"damage")
        run("sync", "--file-system", site.volume("n0"))
        with open(other := site.volume("n0") / "other", "ab") as file:
            for shift in range(28, 11, -1):
                with suppress(OSError):
                    os.posix_fallocate(file.fileno(), other.stat().st_size, 1 << shift)
        site.restart("n0")
        wait_until(lambda: site.has_exited("n0") or "No space left" in site.log("n0"), "n0 lacks room", 60)
        other.unlink()
        return require_repair(site, rows)


def only_log_damaged_before_it_shrinks():
    """Shrinking copies the program's source, and so meets the damage before the background check does."""
    with Site(1, 1) as site:
        mark = "the source of the sleeper"
        (program := site.folder / "sleeper.py").write_text(f"from waypoint import sleep\ndef main(): sleep(3000)  # {mark}\n")
        site.command("launch", program, "--batch", "b", stdin='{"id": "a", "place": "depot-0"}\n')
        rng = seeded("shrinking")
        site.load("inventory", [("depot-0", f"k{number}", rng.randbytes(4000).hex()) for number in range(600)])
        for path in site.segments("n0"):
            if (offset := path.read_bytes().rfind(mark.encode())) >= 0:
                with open(path, "r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), b"T", offset)
                    os.fsync(file.fileno())
        wait_until(lambda: "ERROR" in site.log("n0"), "n0 notices", 60)
        wait_until_idle(site)
        require(not site.has_exited("n0"), "n0 has exited, and left no time for a backup")
        site.command("backup", site.folder / "backup", timeout_s=60)
        return "a backup was taken"


CASES = {
    "only-log-damaged-before-it-shrinks": only_log_damaged_before_it_shrinks,
    "store-on-a-crowded-disk": partial(crowded_disk, "store/tables/*"),
    "log-on-a-crowded-disk": partial(crowded_disk, "log/*.segment"),
    "store-on-a-full-disk": partial(start_on_a_full_disk, "store/current"),
    "identity-on-a-full-disk": partial(start_on_a_full_disk, "identity.json"),
    "rows": partial(beneath_the_cache, "store/tables/*"),
    "manifest": partial(beneath_the_cache, "store/current"),
    "log": partial(beneath_the_cache, "log/*.segment"),
    "identity": identity_beneath_the_cache,
    "unreadable-inode": unreadable_inode,
    "first-node-of-a-grown-cluster": first_node_of_a_grown_cluster,
    "only-copy-while-a-node-is-added": only_copy_while_a_node_is_added,
    "no-free-descriptor": no_free_descriptor,
    "restart-around-a-deletion": restart_around_a_deletion,
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        again = ["unshare", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", again, os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
