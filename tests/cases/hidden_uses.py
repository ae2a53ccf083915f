#!/usr/bin/env python3
"""`retry --code`, with no flag, for a change that both a writer and a reader use. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

# Whatever `scale` gives, a fresh run books 12.5.
MAIN = """
from waypoint import rebind, travel
stock = rebind("inventory")

def main():
    amount = 12.5 * scale("JPY")
    travel("depot-1")
    stock.put("booked", amount * stock.get("rate") / scale("JPY"))
"""
SCALES = 'SCALES = {"EUR": 100}\n'
CATCH = """
def scale(currency):
    try:
        return SCALES[currency]
    except KeyError:
        return 100
"""
MAPPING = """
from collections.abc import Mapping

class Scales(Mapping):
    def __getitem__(self, currency):
        return SCALES[currency]
    def __iter__(self):
        return iter(["EUR"])
    def __len__(self):
        return 1

def scale(currency):
    return Scales().get(currency, 100)
"""
GETTER = """
from operator import attrgetter

class Settings:
    factor = 100

factor_of = attrgetter("factor")

def scale(currency):
    return factor_of(Settings)
"""
NEW_KEY = ('{"EUR": 100}', '{"EUR": 100, "JPY": 1}')


def correction_is_right_or_refused(source, edit):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(source + MAIN)
        stage.launch(
            program, "b", [{"id": "a", "place": "depot-0", "args": []}], "--on-failure", "hold"
        )
        require(stage.results("b")["a"]["status"] == "held", "the launch is not held")
        stage.load("inventory", [("depot-1", "rate", 1)])
        program.write_text(source.replace(*edit) + MAIN)
        done = stage.attempt("retry", "b", "--code", program)
        if done.returncode == 1 and "--keep-values" in done.stderr:
            return "the correction is refused"
        stage.results("b")
        booked = stage.dump("inventory").get(("depot-1", "booked"))
        story = f"the correction is taken, and books {booked} where both programs book 12.5"
        require(booked == 12.5, story)
        return story


CASES = {
    "errors-in-a-constant": lambda: correction_is_right_or_refused(
        SCALES + "MISSING = (KeyError, TypeError)\n" + CATCH.replace("KeyError", "MISSING"), NEW_KEY
    ),
    "get-of-a-mapping": lambda: correction_is_right_or_refused(SCALES + MAPPING, NEW_KEY),
    "error-by-name": lambda: correction_is_right_or_refused(SCALES + CATCH, NEW_KEY),
    "getter-of-a-top-level": lambda: correction_is_right_or_refused(GETTER, ("100", "1")),
    "attribute-by-name": lambda: correction_is_right_or_refused(
        GETTER.replace("factor_of(Settings)", "Settings.factor"), ("100", "1")
    ),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
