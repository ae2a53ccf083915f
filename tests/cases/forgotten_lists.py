#!/usr/bin/env python3
"""A batch is forgotten while a slow reader lists it. Arguments name the cases to run."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, main, require
from stage import Stage, run_cases

# With their labels, they are far more than the buffers between the node and the reader hold.
LAUNCHES = 12_000
LABELS = {str(it): "x" * 256 for it in range(16)}


def list_beside(*command: str) -> str:
    with Stage(3, 3) as stage:
        (program := stage.folder / "job.py").write_text("def main(): pass")
        stage.launch(program, "b", [{"id": str(it), "place": "depot-0", "labels": LABELS} for it in range(LAUNCHES)])
        stage.results("b", timeout_s=120)
        arguments = [binary(), "list", "--json", "--cluster", stage.folder / "cluster"]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as listing:
            assert listing.stdout is not None
            require(listing.stdout.readline(), "nothing is listed")
            stage.command(*command, timeout_s=120)
            count = 1 + len(listing.stdout.readlines())
        story = f"`list` exits {listing.returncode} with {count} of {LAUNCHES} launches"
        is_whole = listing.returncode == 0 and count == LAUNCHES
        require(is_whole or (listing.returncode == 2 and command[0] == "forget"), story)
        return story


CASES = {
    "list-beside-forget": lambda: list_beside("forget", "b"),
    "list-control": lambda: list_beside("batches"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
