"""Runs ruff on every Python file that `unlinted` does not name, and mypy unless it is a test."""

import os
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from fnmatch import fnmatch
from pathlib import Path


def python_files() -> Iterator[Path]:
    for folder, subfolders, names in os.walk("."):
        is_generated = "CACHEDIR.TAG" in names or "pyvenv.cfg" in names
        if is_generated or folder in ("./.git", "./target"):
            subfolders.clear()
        else:
            yield from filter(is_python, (Path(folder, name) for name in names))


def is_python(path: Path) -> bool:
    if path.suffix or not path.is_file():
        return path.suffix in (".py", ".pyi")
    with open(path, "rb") as script:
        return script.readline(100).startswith(b"#!/usr/bin/env python")


def passes(*command: str | Path) -> bool:
    return subprocess.call([sys.executable, "-m", *command]) == 0


def main() -> int:
    os.chdir(Path(__file__).resolve().parents[1])
    unlinted = Path(".ci/unlinted").read_text().splitlines()
    files = [it for it in python_files() if not any(fnmatch(str(it), line) for line in unlinted)]
    results = [passes("ruff", "check", "--quiet", "--output-format=concise", *files)]
    # Scripts import their neighbours, and those of different folders may share a name.
    sources = defaultdict(list)
    for path in files:
        if "tests" not in path.parts:
            sources[path.parent].append(path)
    mypy = ["mypy", "--follow-imports=silent", "--scripts-are-modules", "--no-error-summary"]
    results += [passes(*mypy, *paths) for paths in sources.values()]
    print(f"{len(files)} Python files {'are clean' if all(results) else 'have the findings above'}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
