#!/usr/bin/env python3
"""`status` spends all its time before it prints. Arguments name the cases to run."""

import os
import select
import subprocess
import sys
from fcntl import F_SETPIPE_SZ, fcntl
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import _start, binary, main, require
from stage import Stage, run_cases

PIPE_BYTES = 4096
# A further request to silent nodes would take 2 s.
EXIT_S = 1.8


def silent_while_it_prints():
    """The answer does not fit the pipe, so the command stands still in it until the nodes are paused."""
    with Stage(3, 100) as stage:
        reading, writing = os.pipe()
        fcntl(writing, F_SETPIPE_SZ, PIPE_BYTES)
        process = _start([binary(), "status", "--json", "--cluster", stage._config], stdout=writing)
        os.close(writing)
        require(select.select([reading], [], [], 60)[0], "`status` printed nothing")
        stage.pause(*stage.nodes)
        with open(reading, "rb") as pipe:
            require(len(pipe.readline()) > 2 * PIPE_BYTES, "the answer fitted the pipe")
            try:
                require(process.wait(EXIT_S) == 0, "`status` failed")
            except subprocess.TimeoutExpired:
                require(False, "`status` waits for the nodes again after it has printed")
        return "it ends with its answer"


CASES = {"silent-while-it-prints": silent_while_it_prints}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
