"""Which installed packages go with a program, and how often they are sent."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
import waypoint
from waypoint.client import Client, program
from waypoint.client.nodes import Nodes

SCRIPT = """
from waypoint.client import Client
client = Client()
client.launch("job.py", "night", [("a", "depot-0")])
print(client.outcome("night", "a").check())
"""


def write(root, files):
    for name, source in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(source)


def test_the_interpreters_own_packages_come_first(cluster, tmp_path):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "own"], check=True)
    [own] = (tmp_path / "own").glob("lib/*/site-packages")
    (own / "waypoint").symlink_to(Path(waypoint.__file__).parent)
    write(own, {"tariffs.py": "RATE = 21"})
    write(tmp_path / "active/lib/python3.11/site-packages", {"tariffs.py": "RATE = 0"})
    job = "import tariffs, fees\ndef main(): return tariffs.RATE + fees.FEE"
    write(tmp_path, {"job.py": job, "extra/fees.py": "FEE = 100"})
    for active in [{}, {"VIRTUAL_ENV": str(tmp_path / "active")}]:
        env = {"WAYPOINT_CLUSTER": os.environ["WAYPOINT_CLUSTER"], "PYTHONPATH": "extra", **active}
        command = [tmp_path / "own/bin/python", "-Bc", SCRIPT.replace("night", f"n{len(active)}")]
        assert subprocess.check_output(command, cwd=tmp_path, env=env) == b"121\n"


@pytest.fixture
def uploads(monkeypatch):
    sizes, send = [], Nodes.send

    def counting(nodes, node, request, timeout):
        if request.path == "/v1/sources":
            sizes.append(len(request.body))
        return send(nodes, node, request, timeout)

    monkeypatch.setattr(Nodes, "send", counting)
    return sizes


@pytest.fixture
def chain(tmp_path, monkeypatch):
    """An installed package in which each module imports the next."""
    package = tmp_path / "venv/lib/python3.11/site-packages/chain"
    write(package, {f"links/m{n}.py": f"from .m{n + 1} import END" for n in range(30)})
    write(package, {"__init__.py": "from .links.m0 import END", "links/m30.py": "END = 1"})
    write(tmp_path, {"job.py": "from chain import END\ndef main(): return END"})
    monkeypatch.setenv("VIRTUAL_ENV", str(tmp_path / "venv"))
    return package


def test_a_program_is_uploaded_once(cluster, tmp_path, chain, uploads):
    assert cluster.run(tmp_path / "job.py") == 1
    # The node asks for the package's directory, and then for its `__init__.py`.
    assert len(uploads) == 3
    assert cluster.run(tmp_path / "job.py") == 1
    assert len(uploads) == 3
    (chain / "links/m30.py").write_text("END = 2")
    with Client() as other:
        other.launch(tmp_path / "job.py", "other", [("a", "depot-0")])
        assert other.outcome("other", "a").check() == 2
    assert len(uploads) == 4


def test_guesses_give_way_to_what_is_needed(cluster, tmp_path, chain, uploads, monkeypatch):
    monkeypatch.setattr(program, "BODY_BYTES_MAX", 1 << 20)
    (chain / "unused.py").write_text("#" * (1 << 20))
    assert cluster.run(tmp_path / "job.py") == 1
    assert max(uploads) < 1 << 20
