#!/usr/bin/env python3
"""A command that only checks gives the wrong verdict. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import json
import os
import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from damage import Devices
from harness import main, require
from stage import run_cases


def backup_damaged_beneath_the_cache(pattern):
    with Devices(1, 1) as site:
        backup = site.volume("n0") / "backup"
        site.command("backup", backup)
        site.command("backup", "--verify", backup)
        site.spoil(f"{os.path.relpath(backup, site._data('n0').resolve())}/{pattern}")
        checked = site.attempt("backup", "--verify", backup)
        require(checked.returncode == 2, f"`--verify` exits {checked.returncode}: {checked.stderr}")
        return "`--verify` finds the damage"


CASES = {
    "backup-of-a-place": partial(backup_damaged_beneath_the_cache, "places/*"),
    "manifest-of-a-backup": partial(backup_damaged_beneath_the_cache, "manifest*"),
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        again = ["unshare", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", again, os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
