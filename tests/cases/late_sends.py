#!/usr/bin/env python3
"""A first message to a launch that has ended, from the Python client. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import Failed, main
from stage import Stage, run_cases
from waypoint.client import Client, LaunchEnded, Problem


def send_after(*command):
    """The launch has ended, and its outcome has been read, before its home goes."""
    with Stage(3, 4) as stage:
        (program := stage.folder / "quick.py").write_text("def main(): return 1")
        stage.launch(program, "monday", [{"id": "a", "place": "depot-3", "args": []}])
        stage.results("monday")
        stage.command("place", *command, timeout_s=60)
        try:
            Client(stage._config).send("monday", "a", 1)
        except LaunchEnded:
            return "`send` raises `LaunchEnded`"
        except Problem as error:
            raise Failed(f"`send` raises {error!r}") from None
        raise Failed("`send` succeeds")


CASES = {
    "home-lost": lambda: send_after("declare-lost", "depot-3", "--force"),
    "home-retired": lambda: send_after("retire", "depot-3"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
