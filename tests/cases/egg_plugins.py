#!/usr/bin/env python3
"""A package is installed as an egg, which keeps its metadata in `EGG-INFO`. Arguments name the cases to run."""

import sys
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import execute, main, require, succeeded
from stage import Stage, run_cases

PLUGINS = """
from importlib.metadata import entry_points
SURCHARGES = [each.load() for each in entry_points(group="surcharges")]

def main():
    return 100 + sum(SURCHARGES)
"""
VERSION = """
from importlib.metadata import PackageNotFoundError, version
try:
    MAJOR = int(version("fuel")[0])
except PackageNotFoundError:
    MAJOR = 0

def main():
    return MAJOR
"""


def as_in_cpython(source, metadata, is_zipped=True):
    files = {
        "fuel.py": "RATE = 7\n",
        f"{metadata}/PKG-INFO": "Name: fuel\nVersion: 2.0\n",
        f"{metadata}/entry_points.txt": "[surcharges]\nfuel = fuel:RATE\n",
    }
    with Stage(1, 2) as stage:
        egg, archive = stage.folder / "fuel-2.0-py3.11.egg", stage.folder / "fuel.zip"
        with zipfile.ZipFile(archive, "w") as opened:
            for name, text in files.items():
                opened.writestr(name, text)
            if not is_zipped:
                opened.extractall(egg)
        if is_zipped:
            archive.rename(egg)
        (program := stage.folder / "job.py").write_text(source)
        command = [sys.executable, "-Bc", "import job; print(job.main())"]
        expected = succeeded(execute(command, cwd=stage.folder, env={"PYTHONPATH": str(egg)})).strip()
        done = stage.attempt("run", program, "--import-path", egg, timeout_s=60)
        if "Unsupported" in done.stderr:
            return "the program is refused"
        seen = succeeded(done).strip()
        story = f"it gives {seen}, and CPython {expected}"
        require(seen == expected, story)
        return story


CASES = {
    "zipped": lambda: as_in_cpython(PLUGINS, "EGG-INFO"),
    "unpacked": lambda: as_in_cpython(PLUGINS, "EGG-INFO", is_zipped=False),
    "version": lambda: as_in_cpython(VERSION, "EGG-INFO"),
    "zipped-control": lambda: as_in_cpython(PLUGINS, "fuel-2.0.egg-info"),
    "version-control": lambda: as_in_cpython(VERSION, "fuel-2.0.egg-info"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
