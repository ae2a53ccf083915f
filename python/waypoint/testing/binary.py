"""Finds the `waypoint` binary, which the package does not contain."""

import json
import os
import shutil
from collections.abc import Iterator
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from urllib.parse import unquote, urlparse

from waypoint.client import Error


class NoBinary(Error):
    """The `waypoint` binary cannot be found."""


def find_binary() -> Path:
    """`WAYPOINT_BINARY`, or else on the `PATH`, or else the latest build in a checkout."""
    if named := os.environ.get("WAYPOINT_BINARY"):
        if found := shutil.which(named):
            return Path(found).absolute()
        raise NoBinary(f"WAYPOINT_BINARY is {named}, which is not a program that can be run")
    if found := shutil.which("waypoint"):
        return Path(found).absolute()
    for checkout in _checkouts():
        builds = [checkout / "target" / profile / "waypoint" for profile in ("release", "debug")]
        if built := [build for build in builds if build.is_file()]:
            return max(built, key=lambda build: build.stat().st_mtime)
    raise NoBinary(
        "cannot find the `waypoint` binary. Run `cargo build --release` in Waypoint's checkout. "
        "If this package was not installed from there, put target/release/waypoint on the PATH, "
        "or its path in WAYPOINT_BINARY"
    )


def _checkouts() -> Iterator[Path]:
    """The directory that pip installed this package from, and those above the current one."""
    with suppress(metadata.PackageNotFoundError):
        origin = metadata.distribution("waypoint").read_text("direct_url.json")
        url = urlparse(json.loads(origin)["url"] if origin else "")
        if url.scheme == "file":
            yield Path(unquote(url.path))
    yield Path.cwd()
    yield from Path.cwd().parents
