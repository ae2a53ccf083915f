"""Finding a program's files. No cluster is needed."""

import gc
import os
import time
import warnings
from concurrent.futures import ThreadPoolExecutor

from waypoint.client import Program

MAIN = '''\ufeffimport a, json, b as unused
from c import (unused,
    x)
"""import unused"""  # import unused
def main():
    if a: import d; from e import unused
    try:
        yield from unused
    except ValueError:
        import \\
            f
        raise KeyError("\\d") from unused
'''


def test_it_takes_the_files_that_are_imported_and_no_others(tmp_path):
    for name in [*"abcdefg", "unused"]:
        (tmp_path / f"{name}.py").write_text("import g\r" if name == "f" else "import a\n(")
    (tmp_path / "main.py").write_text(MAIN, encoding="utf-8")
    files = Program.from_file(tmp_path / "main.py").files
    assert sorted(files) == [f"{name}.py" for name in [*"abcdefg", "main"]]


def test_threads_may_read_programs_at_once(tmp_path):
    """A finalizer lets other threads run in the midst of anything, as this callback does."""
    (tmp_path / "main.py").write_text("x = [[1, [2]], 3]\n" * 300)

    def read(depth):
        return read(depth - 1) if depth else Program.from_file(tmp_path / "main.py").main

    filters = list(warnings.filters)
    gc.callbacks.append(lambda phase, info: time.sleep(0.001))
    try:
        with ThreadPoolExecutor(8) as pool:
            assert set(pool.map(read, range(32))) == {"main.py"}
    finally:
        gc.callbacks.pop()
    assert warnings.filters == filters


def test_it_leaves_most_of_a_huge_package_for_the_node_to_ask_for(tmp_path, monkeypatch):
    monkeypatch.setattr("waypoint.client.program.GUESSED_FILES_MAX", 3)
    (tmp_path / "rules").mkdir()
    for name in ["__init__", *"abcd"]:
        (tmp_path / f"rules/{name}.py").touch()
    (tmp_path / "main.py").write_text("import rules")
    assert len(Program.from_file(tmp_path / "main.py").files) == 3


def test_a_program_may_be_read_from_a_pipe():
    reader, writer = os.pipe()
    os.write(writer, b"def main(): pass")
    os.close(writer)
    with open(reader):
        assert Program.from_file(f"/dev/fd/{reader}").files == {str(reader): "def main(): pass"}


def test_a_package_beside_the_file_is_read_whole(tmp_path):
    (tmp_path / "rules").mkdir()
    sources = {
        "main.py": "from rules.sea import RATE",
        "rules/__init__.py": "",
        "rules/sea.py": "from . import air\nimport units",
        "rules/air.py": "",
        "units.py": "",
    }
    for name, source in sources.items():
        (tmp_path / name).write_text(source)
    assert Program.from_file(tmp_path / "main.py").files == sources
