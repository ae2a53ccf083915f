"""Each example in the documents is a file, named by its first line, and is run as it stands."""

import re
import subprocess
import sys

import pytest
from support import ROOT


@pytest.fixture
def page():
    return "docs/python.md"


@pytest.fixture
def python(page, tmp_path, cluster, monkeypatch):
    for block in re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.S):
        (tmp_path / re.match(r"# (\w+\.py)\n", block)[1]).write_text(block)
    monkeypatch.setenv("WAYPOINT_BINARY", str(cluster.binary))
    return lambda *arguments: subprocess.run([sys.executable, *arguments], cwd=tmp_path, check=True)


def test_the_examples_have_sound_types(python):
    python("-m", "mypy", "--strict", ".")


@pytest.mark.parametrize("page", ["docs/python.md", "docs/tutorial.md"])
def test_the_tests_pass(python):
    python("-m", "pytest", "-W", "error")


def test_the_script_runs(python):
    python("-W", "error", "nightly.py")
