#!/usr/bin/env python3
"""Many places share small disks, and their agents do not fit together. Arguments name the cases to run."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
from disks import MB, SmallDisks
from harness import main
from stage import run_cases
from store import carry


def carry_on_small_disks(nodes, places, agents, size):
    with SmallDisks(nodes, places, 250) as site:
        carry(site, agents, size)
        return f"the disks hold {site.used_mb()} MB"


CASES = {
    "many-places": lambda: carry_on_small_disks(3, 48, 150, 2 * MB),
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
