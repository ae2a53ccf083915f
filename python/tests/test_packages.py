"""Which installed packages go with a program, and how often they are sent."""

import os
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest
import waypoint
from waypoint.client import Client, Invalid, Program, prebuilt, program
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


@pytest.mark.parametrize("padding", [0, 1 << 17], ids=["sent", "built here"])
def test_a_package_in_a_zip_file_goes_with_the_program(cluster, tmp_path, padding):
    with zipfile.ZipFile(tmp_path / "all.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("fees.py", "FEE = 100" + "\n" * padding)
        archive.writestr("lib/tariffs/__init__.py", "from .rates import RATE")
        archive.writestr("lib/tariffs/rates.py", "from pkgutil import get_data\nRATE = int(get_data('tariffs', 'rate'))")
        archive.writestr("lib/tariffs/rate", "21")
    job = "import tariffs, fees\ndef main(): return tariffs.RATE + fees.FEE"
    write(tmp_path, {"job.py": job, "later/fees.py": "FEE = 0"})
    paths = ["all.zip", "all.zip/lib", "later", str(Path(waypoint.__file__).parent.parent)]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(paths)}
    assert subprocess.check_output([sys.executable, "-Bc", SCRIPT], cwd=tmp_path, env=env) == b"121\n"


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
    monkeypatch.setattr(prebuilt, "build", lambda *_: None)
    (chain / "unused.py").write_text("#" * (1 << 20))
    assert cluster.run(tmp_path / "job.py") == 1
    assert max(uploads) < 1 << 20


@pytest.fixture
def builds(chain, monkeypatch):
    """Makes the package a large one, and lists the builds on this machine."""
    commands, run = [], prebuilt._run
    (chain / "table.py").write_text("#" * program.SENT_PACKAGES_BYTES_MAX)
    monkeypatch.setattr(prebuilt, "SETTLED_NANOSECONDS", 0)
    monkeypatch.setattr(prebuilt, "_run", lambda *given: commands.append(given) or run(*given))
    return commands


def test_a_large_package_is_built_here_until_it_changes(cluster, tmp_path, chain, builds, uploads):
    assert [cluster.run(tmp_path / "job.py") for _ in range(2)] == [1, 1]
    assert len(builds) == 1
    assert max(uploads) < program.SENT_PACKAGES_BYTES_MAX
    (chain / "links/m30.py").write_text("END = 2")
    assert cluster.run(tmp_path / "job.py") == 2
    write(chain, {"links/m30/__init__.py": "END = 3"})
    assert cluster.run(tmp_path / "job.py") == 3
    assert cluster.run(Program.from_source("import chain\ndef main(): return -chain.END")) == -3
    with pytest.raises(Invalid, match="ZeroDivisionError"):
        cluster.run(Program.from_source("import chain\n1 / 0"))
    assert len(builds) == 5


def test_a_node_builds_what_cannot_be_built_here(cluster, tmp_path, builds, monkeypatch):
    earlier = Program.from_file(tmp_path / "job.py")
    (tmp_path / "job.py").write_text("from chain import END\ndef main(): return -END")
    assert (cluster.run(earlier), builds) == (1, [])
    monkeypatch.setenv("WAYPOINT_BINARY", "false")
    assert (cluster.run(tmp_path / "job.py"), len(builds)) == (-1, 1)
    monkeypatch.setattr(prebuilt, "build", lambda *_: b'{"modules":["AAAA"]}')
    assert cluster.run(tmp_path / "job.py") == -1
