#!/usr/bin/env python3
"""A message is sent again with the same `once`, after its launch's home has gone. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, wait_until
from stage import Stage, run_cases

PROGRAM = """
from waypoint import receive
def main():
    return receive()
"""


def repeat_succeeds(*removal):
    with Stage(3, 3) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": "a", "place": "depot-1", "args": []}])
        message = {"value": "approved", "once": {"sender": "event-1"}}

        def send():
            def answer():
                reply = stage.request("n0", "POST", "batches/b/launches/a/messages", message)
                is_final = reply is not None and reply.get("error", {}).get("code") not in (
                    "unavailable",
                    "busy",
                )
                return is_final and [reply]

            return wait_until(answer, "the message has an answer")[0]

        require(send() == {}, "the first try is refused")
        require(stage.results("b")["a"]["result"] == "approved", "`main` has not got the message")
        stage.command("place", *removal, timeout_s=60)
        require(stage.results("b")["a"]["result"] == "approved", "the outcome has changed")
        repeat = send()
        require(repeat == {}, f"`main` has returned the message, and its repeat gets {repeat}")
        return "the repeat succeeds"


CASES = {
    "home-is-lost": lambda: repeat_succeeds("declare-lost", "depot-1", "--force"),
    "home-retires": lambda: repeat_succeeds("retire", "depot-1"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
