"""Finds the `waypoint` binary."""

import os
import shutil
from contextlib import suppress
from importlib import metadata
from pathlib import Path

from waypoint.client import Error

DISTRIBUTION = "waypoint-runtime"


class NoBinary(Error):
    """The `waypoint` binary cannot be found."""


def find_binary() -> Path:
    """`WAYPOINT_BINARY`, or else the one that came with this package, or else on the `PATH`."""
    if named := os.environ.get("WAYPOINT_BINARY"):
        if found := shutil.which(named):
            return Path(found).absolute()
        raise NoBinary(f"WAYPOINT_BINARY is {named}, which is not a program that can be run")
    with suppress(metadata.PackageNotFoundError):
        for file in metadata.files(DISTRIBUTION) or []:
            if file.name == "waypoint":
                return Path(file.locate()).resolve()
    if found := shutil.which("waypoint"):
        return Path(found).absolute()
    raise NoBinary(
        "cannot find the `waypoint` binary. Install this package with pip, or run "
        "`cargo build --release` and put the path of target/release/waypoint in WAYPOINT_BINARY"
    )
