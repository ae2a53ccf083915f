"""The typed definitions say what the machine's own module `waypoint` does."""

import ast
import inspect
import subprocess
import sys

import pytest
from support import ROOT

import waypoint
from waypoint.client import Program

PARTS = [ROOT / "crates/machine/src/agent" / name for name in ("waypoint.py", "outside.py")]
REAL = ast.parse("".join(part.read_text() for part in PARTS))
TYPED = ast.parse(inspect.getsource(waypoint))
FUNCTIONS = [name for name in waypoint.__all__ if name.islower()]


def public(scope):
    named = {}
    for each in scope.body:
        if isinstance(each, ast.FunctionDef | ast.ClassDef):
            named[each.name] = each
        elif isinstance(each, ast.Assign):
            named[each.targets[0].id] = each
    return {name: each for name, each in named.items() if not name.startswith("_")}


def signature(function):
    bare = ast.parse(ast.unparse(function)).body[0].args
    for each in ast.walk(bare):
        if isinstance(each, ast.arg):
            each.annotation = None
    return ast.unparse(bare)


def test_they_have_the_same_names():
    assert sorted(public(REAL)) == sorted(public(TYPED)) == sorted(waypoint.__all__)


@pytest.mark.parametrize("name", waypoint.__all__)
def test_they_have_the_same_parameters_methods_and_fields(name):
    real, typed = public(REAL)[name], public(TYPED)[name]
    assert ast.get_docstring(typed)
    if isinstance(real, ast.FunctionDef):
        assert signature(real) == signature(typed)
    if isinstance(real, ast.ClassDef):
        methods = [{name: signature(it) for name, it in public(c).items()} for c in (real, typed)]
        assert methods[0] == methods[1]
        stores = [it for it in ast.walk(real) if isinstance(it, ast.Attribute)]
        fields = {it.attr for it in stores if isinstance(it.ctx, ast.Store) and it.attr[0] != "_"}
        assert fields == set(inspect.get_annotations(getattr(waypoint, name)))


NATIVES = """
import waypoint as w

def fails(f, *args, **keywords):
    try:
        f(*args, **keywords)
    except TypeError:
        return True
    return False

def describe(f, names, args):
    return {
        "returns": type(f(*args)).__name__,
        "is_exact": fails(f, *args, 0) and (not args or fails(f, *args[1:])),
        "is_positional": not args or fails(f, **dict(zip(names, args))),
    }

def main(calls):
    return {name: describe(getattr(w, name), names, args) for name, names, args in calls}
"""


def test_natives_take_and_give_what_their_types_say(cluster):
    """They have no source to compare, so they are called."""
    samples = {float: 0.001, int: 1, waypoint._Value: []}
    assigned = [name for name, each in public(REAL).items() if isinstance(each, ast.Assign)]
    calls, expected = [], {}
    for name in filter(str.islower, assigned):
        typed = inspect.signature(getattr(waypoint, name))
        parameters = typed.parameters.values()
        calls.append([name, list(typed.parameters), [samples[it.annotation] for it in parameters]])
        returns = {None: type(None), waypoint._Value: list}.get(typed.return_annotation)
        expected[name] = {
            "returns": (returns or typed.return_annotation).__name__,
            "is_exact": True,
            "is_positional": all(it.kind == it.POSITIONAL_ONLY for it in parameters),
        }
    assert cluster.run(Program.from_source(NATIVES), calls) == expected


def test_the_same_classes_are_exceptions(cluster):
    classes = [name for name in waypoint.__all__ if name not in FUNCTIONS]
    source = (
        "import waypoint as w\nmain = lambda ns: [issubclass(getattr(w, n), Exception) for n in ns]"
    )
    expected = [issubclass(getattr(waypoint, name), Exception) for name in classes]
    assert cluster.run(Program.from_source(source), classes) == expected


@pytest.mark.parametrize("name", FUNCTIONS)
def test_under_cpython_a_call_says_what_to_do(name):
    function = waypoint.rebind("inventory").get if name == "rebind" else getattr(waypoint, name)
    with pytest.raises(RuntimeError, match="only in an agent.*waypoint run"):
        function(*[None] * len(inspect.signature(function).parameters))


def mypy(directory, *arguments):
    line = [sys.executable, "-m", "mypy", "--strict", "--config-file=", *arguments]
    done = subprocess.run(line, cwd=directory, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_mypy_passes_the_examples(tmp_path):
    """They are written without annotations, but their bodies are checked."""
    examples = (ROOT / "examples").glob("*.py")
    mypy(tmp_path, "--allow-untyped-defs", "--allow-untyped-calls", *examples)


# With --strict, an `ignore` that hides no error is itself one.
MISTAKES = """
from typing import assert_type
from waypoint import Refusal, agent, go, move, rebind, ref, send, spawn, travel
from waypoint import Client  # type: ignore[attr-defined]

def child(depot: str, count: int) -> list[int]:
    return [count]

def main() -> None:
    assert_type(spawn(child, "depot-1", 1).join(), list[int])
    assert_type(move([1.5]), list[float])
    send(agent(child, "depot-1", 1), "hello")
    spawn(child, 1, "depot-1")  # type: ignore[arg-type]
    travel(1)  # type: ignore[arg-type]
    send("depot-1", 1)  # type: ignore[arg-type]
    rebind("inventory").set("a", 1)  # type: ignore[attr-defined]
    ref([1]).append("a")  # type: ignore[arg-type]
    verdict = go("depot-1")
    print(verdict.reason)  # type: ignore[union-attr]
    if not verdict:
        assert_type(verdict, Refusal)
"""


def test_mypy_finds_mistakes(tmp_path):
    (tmp_path / "mistakes.py").write_text(MISTAKES)
    mypy(tmp_path, "mistakes.py")
