"""Builds a program with the `waypoint` binary on this machine, as `waypoint launch` does.

A node that builds from source asks for an installed package's files in several rounds, and builds
twice in each. So a program with large packages is built here, if there is a binary.
"""

import base64
import io
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from .errors import Invalid
from .forks import between_forks
from .values import dump

FLAGS = {"fuel": "--fuel", "memory_bytes": "--max-memory"}
BUILDS_KEPT_MAX = 4
# A file system's clock may be this coarse, so a file that is newer may change again unseen.
SETTLED_NANOSECONDS = 2 * 10**9


class _Build(NamedTuple):
    body: bytes
    changed_at: dict[str, int | None]
    """For each file and directory that the build looked at."""


_builds: dict[object, _Build] = {}


def build(
    main: str,
    files: Mapping[str, str],
    beside: Path | None,
    import_paths: Sequence[Path],
    limits: Mapping[str, object],
    has_older_nodes: bool,
) -> bytes | None:
    """The body of an upload of the built program, or `None` if it cannot be built here."""
    # That package imports this one.
    with between_forks():
        from waypoint.testing.binary import NoBinary, find_binary

    options = [f"--import-path={path}" for path in import_paths]
    options += [f"{flag}={limits[name]}" for name, flag in FLAGS.items() if limits.get(name)]
    with suppress(NoBinary, OSError, ValueError):
        command = [str(find_binary()), "check", "--print-built", *options]
        key = (main, beside, has_older_nodes, *files.items(), *command)
        kept = _builds.get(key)
        if kept and all(_changed_at(path) == at for path, at in kept.changed_at.items()):
            return kept.body
        began = time.time_ns()
        with _directory_with(files, beside) as directory:
            body, looked_at = _run([*command, "--", str(directory / main)], has_older_nodes)
        if beside is None:
            looked_at = [path for path in looked_at if not Path(path).is_relative_to(directory)]
        changed_at = {path: _changed_at(path) for path in [command[0], *looked_at]}
        if max(at or 0 for at in changed_at.values()) < began - SETTLED_NANOSECONDS:
            if len(_builds) >= BUILDS_KEPT_MAX:
                _builds.clear()
            _builds[key] = _Build(body, changed_at)
        return body
    return None


def _changed_at(path: str) -> int | None:
    with suppress(OSError):
        return os.stat(path).st_ctime_ns
    return None


@contextmanager
def _directory_with(files: Mapping[str, str], beside: Path | None) -> Iterator[Path]:
    if beside is not None:
        if any((beside / name).read_bytes() != text.encode() for name, text in files.items()):
            raise ValueError("the program's files have changed since they were read")
        yield beside
        return
    with tempfile.TemporaryDirectory() as scratch:
        for name, text in files.items():
            if not (path := Path(os.path.normpath(Path(scratch, name)))).is_relative_to(scratch):
                raise ValueError("a file's name leads out of the program")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(text.encode())
        yield Path(scratch)


def _run(command: list[str], has_older_nodes: bool) -> tuple[bytes, list[str]]:
    # The client's own directories are all among the options.
    env = {name: value for name, value in os.environ.items() if name != "VIRTUAL_ENV"}
    env["WAYPOINT_FOR_OLDER_NODES"] = json.dumps(has_older_nodes)
    done = subprocess.run(
        command, env=env, stdin=subprocess.DEVNULL, capture_output=True, check=False
    )
    if done.returncode:
        raise ValueError("the binary is of an earlier release, or has failed")
    output = io.BytesIO(done.stdout)
    head = json.loads(output.readline())
    if head["problem"] is not None:
        raise Invalid(head["problem"], "correct the program")
    modules = [base64.b64encode(output.read(size)).decode() for size in head["sizes"]]
    return dump({"modules": modules}), head["looked_at"]
