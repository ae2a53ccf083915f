#!/usr/bin/env python3
"""Members of a `StrEnum` are passed as keywords, and become attributes. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, main, require, wait_until
from releases import release_0_4, running, unfinalized
from stage import Stage, run_cases

FIELDS = """
from enum import StrEnum
from types import SimpleNamespace
from waypoint import travel

class Field(StrEnum):
    RATE = "rate"
"""
HOPS = """
def main(is_enum):
    row = SimpleNamespace(**{Field.RATE if is_enum else "rate": 5})
    before = getattr(row, "rate", 0)
    travel("depot-1")
    return [before, getattr(row, "rate", 0)]
"""
LISTS = """
def settings(**values):
    return type("Settings", (), values)

def main(is_enum):
    made = settings(**{Field.RATE if is_enum else "rate": 5})
    return {name: value for name, value in vars(made).items() if name[0] != "_"}
"""
BUILT = """
ROW = SimpleNamespace(**{Field.RATE: 5})

def main(is_enum):
    before = getattr(ROW, "rate", 0)
    vars(ROW)["other"] = 1
    travel("depot-1")
    return [before, getattr(ROW, "rate", 0)]
"""


def gives(stage, source, is_enum, expected):
    (program := stage.folder / "job.py").write_text(FIELDS + source)
    stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": [is_enum]}])
    outcome = stage.results("b")["a"]
    story = f"it gives {outcome.get('result') or outcome['error']['type']}, and CPython {expected}"
    require(outcome.get("result") == expected, story)
    return story


def attribute_survives_a_hop(is_enum=True, left=("n1",), builder=release_0_4, source=HOPS):
    with unfinalized(3, 2, left) as stage, running(builder()):
        wait_until(
            lambda: [it["leader"] for it in stage.status()["places"]] == ["n0", "n1"],
            "n0 leads depot-0, and n1 depot-1",
            90,
        )
        return gives(stage, source, is_enum, [5, 5])


def class_can_be_listed(is_enum=True):
    with Stage(3, 2) as stage:
        return gives(stage, LISTS, is_enum, {"rate": 5})


CASES = {
    "hop-to-an-older-node": attribute_survives_a_hop,
    "new-program-hops-to-an-older-node": lambda: attribute_survives_a_hop(builder=binary),
    "top-level-instance-at-an-older-node": lambda: attribute_survives_a_hop(builder=binary, source=BUILT),
    "hop-with-a-plain-key": lambda: attribute_survives_a_hop(is_enum=False),
    "hop-among-older-nodes": lambda: attribute_survives_a_hop(left=("n0", "n1", "n2")),
    "hop-among-newer-nodes": lambda: attribute_survives_a_hop(left=()),
    "vars-of-a-class": class_can_be_listed,
    "vars-with-a-plain-key": lambda: class_can_be_listed(is_enum=False),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
