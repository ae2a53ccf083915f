#!/usr/bin/env python3
"""What the Python client ships with a program. Arguments name the cases to run."""

import os
import sys
import sysconfig
import venv
import zipfile
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import execute, main, require, succeeded
from stage import Stage, run_cases
from waypoint.client import Client

TARIFFS = """
from importlib.resources import files
def count():
    return files("tariffs").joinpath("all.csv").read_bytes().count(b"\\n")
"""
TARIFF = b"AB,CD,12.50,EUR\n"

FALLBACK = """
try:
    from house_rules import VAT
except ImportError:
    VAT = 0
def main():
    return VAT
"""
# What setuptools writes for `pip install -e` of a project with no `src`, cut down.
FINDER = """
import importlib.util, sys
class Finder:
    @staticmethod
    def find_spec(name, path=None, target=None):
        return importlib.util.spec_from_file_location(name, {file!r}) if name == "house_rules" else None
sys.meta_path.append(Finder)
"""
PLUGINS = """
from importlib.metadata import entry_points
NAMES = [each.name for each in entry_points(group="surcharges")]
def main():
    return NAMES
"""
LAUNCHER = """
import sys
from waypoint.client import Client
client = Client(sys.argv[1])
client.launch("job.py", "quotes", [("a", "depot-0", [])])
outcome = client.outcome("quotes", "a")
print(outcome.error.type if outcome.error else outcome.result)
"""


def large_data_file(mebibytes):
    rows = (mebibytes << 20) // len(TARIFF)
    with Stage(1, 2) as stage, Client(stage._config) as client:
        (package := stage.folder / "program" / "tariffs").mkdir(parents=True)
        (package / "__init__.py").write_text(TARIFFS)
        (package / "all.csv").write_bytes(TARIFF * rows)
        (program := package.with_name("job.py")).write_text("import tariffs\ndef main(): return tariffs.count()\n")
        require(int(stage.command("run", program, timeout_s=60)) == rows, "the command does not ship the file whole")
        client.launch(program, "quotes", [("a", "depot-0", [])])
        seen = client.outcome("quotes", "a", timeout=60).check()
        require(seen == rows, f"the launch is done, and has seen {seen} of the file's {rows} rows")
        return f"{seen} rows"


def as_its_interpreter(source, install):
    """A client in a new environment launches the program, which must give what it does there, or be refused."""
    with Stage(1, 2) as stage:
        venv.create(environment := stage.folder / "environment")
        install(Path(sysconfig.get_path("purelib", "venv", {"base": environment})), stage.folder / "project")
        (folder := stage.folder / "program").mkdir()
        (folder / "job.py").write_text(source)
        python, options = environment / "bin" / "python", {"cwd": folder, "timeout_s": 60}
        expected = succeeded(execute([python, "-Bc", "import job; print(job.main())"], **options)).strip()
        paths = {"PYTHONPATH": os.fspath(Path(__file__).resolve().parents[2] / "python")}
        launched = execute([python, "-Bc", LAUNCHER, stage._config], env=paths, **options)
        seen = "Unsupported" if "Unsupported" in launched.stderr else succeeded(launched).strip()
        require(seen in (expected, "Unsupported"), f"the launch is done with {seen}, and CPython gives {expected}")
        return seen


def install_editable(has_finder, packages, project):
    (file := project / "house_rules" / "__init__.py").parent.mkdir(parents=True)
    file.write_text("VAT = 19\n")
    (packages / "rules_finder.py").write_text(FINDER.format(file=str(file)))
    (packages / "__editable__.house_rules-1.0.pth").write_text("import rules_finder" if has_finder else str(project))


def install_zipped(packages, _project):
    with zipfile.ZipFile(packages / "rules.zip", "w") as archive:
        archive.writestr("house_rules.py", "VAT = 19\n")
    (packages / "rules.pth").write_text("rules.zip")


def install_plugin(suffix, metadata, packages, _project):
    (folder := packages / f"fuel-1.0.{suffix}").mkdir()
    (folder / metadata).write_text("Name: fuel\nVersion: 1.0\n")
    (folder / "entry_points.txt").write_text("[surcharges]\nfuel = fuel:RATE\n")
    (packages / "fuel.py").write_text("RATE = 7\n")


CASES = {
    "editable-package": partial(as_its_interpreter, FALLBACK, partial(install_editable, True)),
    "editable-package-control": partial(as_its_interpreter, FALLBACK, partial(install_editable, False)),
    "zipped-package": partial(as_its_interpreter, FALLBACK, install_zipped),
    "egg-info-plugin": partial(as_its_interpreter, PLUGINS, partial(install_plugin, "egg-info", "PKG-INFO")),
    "egg-info-plugin-control": partial(as_its_interpreter, PLUGINS, partial(install_plugin, "dist-info", "METADATA")),
    "large-data-file": partial(large_data_file, 26),
    "large-data-file-control": partial(large_data_file, 23),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
