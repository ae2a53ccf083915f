#!/usr/bin/env python3
"""A top-level dict has an enum's member as its key, and is an instance's `__dict__`. Arguments name the cases to run."""

from functools import partial

from keyword_classes import Stage, gives, main, run_cases

PROGRAM = """
class Row:
    pass

row = Row()
{}

def main(_):
    return [key is Field.RATE for key in RATES]
"""


def key_is_the_member(top):
    with Stage(1, 2) as stage:
        return gives(stage, PROGRAM.format(top), True, [True])


CASES = {
    "assigned": partial(key_is_the_member, "row.__dict__ = RATES = {Field.RATE: 5}"),
    "from-vars": partial(key_is_the_member, "RATES = vars(row)\nRATES[Field.RATE] = 5"),
    "copy-control": partial(key_is_the_member, "RATES = {Field.RATE: 5}\nrow.__dict__ = dict(RATES)"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
