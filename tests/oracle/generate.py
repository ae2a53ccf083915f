#!/usr/bin/env python3
"""Writes random programs in the agent language, each with CPython's output beside it.

A program depends only on the seed and its own number, so a larger count extends a smaller one.
grammar.py lists the expressions, statements.py builds the rest, and prelude.py opens every program.
"""

import argparse
import os
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import cpython
import grammar
from expressions import Scope
from statements import Statements, guarded

ROUNDS = 6
STATEMENTS_PER_ROUND = 5

IMPORTS = """\
import hashlib
import json
import math
from collections import Counter, deque
from dataclasses import dataclass


@dataclass(order=True)
class Record:
    number: int
    text: str
"""


def prelude():
    text = Path(__file__).with_name("prelude.py").read_text(encoding="utf-8")
    _docstring, helpers = text.split("\n", 1)
    return IMPORTS + helpers


def program_text(seed, number):
    maker = Statements(random.Random(f"{seed}/{number}"))
    lines, scope = maker.declare(grammar.STORABLE + ["int", "str", "ints"], Scope())
    for _ in range(ROUNDS):
        define = maker.class_definition if maker.chance(0.3) else maker.function
        definition, scope = define(scope)
        lines += ["", *definition, ""]
        lines += use_definitions(maker, scope)
        for _ in range(STATEMENTS_PER_ROUND):
            lines += guarded(maker.statement(scope, nesting=maker.random.choice([0, 2, 3])))
        lines += show_variables(scope)
    lines.append("finish_generators()")
    return prelude() + "\n\n" + "\n".join(lines) + "\n"


def use_definitions(maker, scope):
    """Lines that run the newest function and classes, which chance alone would often leave unused."""
    forms = maker.random.sample(grammar.OBJECT_FORMS, 3) if len(scope.classes) > 1 else []
    for callable in scope.callables[-2:]:
        if callable.kind == "generator":
            forms.append(f"drive({callable.form}, None, $action, $action, $action)")
        elif callable.kind in ("iterable", "set"):
            forms.append(f"sorted({callable.form})")
        else:
            forms.append(callable.form)
    return [line for form in forms for line in guarded([maker.fill(f"print({form})", scope, 1)])]


def show_variables(scope):
    shown = [f"sorted({v.name})" if v.kind == "set" else v.name for v in scope.variables]
    return [f"print([{', '.join(shown)}])"]


def write_program(folder, seed, number):
    """Writes one program and its .out file, and returns the program's path."""
    path = folder / f"random_{seed}_{number}.py"
    path.write_text(program_text(seed, number), encoding="utf-8")
    try:
        path.with_suffix(".out").write_bytes(cpython.output_of(path))
    except cpython.OracleError as error:
        raise cpython.OracleError(f"The generator is at fault in {path}: {error}") from None
    return path


def write_programs(folder, seed, count):
    cpython.require_supported_version()
    folder.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(os.cpu_count()) as pool:
        try:
            return list(pool.map(partial(write_program, folder, seed), range(count)))
        except cpython.OracleError as error:
            pool.shutdown(cancel_futures=True)
            sys.exit(str(error))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--out", type=Path, required=True, help="the folder to write to")
    options = parser.parse_args()
    programs = write_programs(options.out, options.seed, options.count)
    print(f"{len(programs)} programs in {options.out}")


if __name__ == "__main__":
    main()
