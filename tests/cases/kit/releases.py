"""Clusters that began on release 0.4, whose binary WAYPOINT_0_4 names."""

import contextlib
import os
from collections.abc import Iterator
from unittest import mock

from harness import binary, require
from stage import Stage


def release_0_4() -> str:
    require("WAYPOINT_0_4" in os.environ, "set WAYPOINT_0_4 to the binary of release 0.4")
    return os.environ["WAYPOINT_0_4"]


def running(release: object) -> contextlib.AbstractContextManager[object]:
    return mock.patch.dict(os.environ, WAYPOINT=str(release))


@contextlib.contextmanager
def unfinalized(nodes: int, places: int, left: tuple[str, ...] = ()) -> Iterator[Stage]:
    """A cluster in format 15. All its nodes have been upgraded, except those that are `left`."""
    new = binary()
    with running(release_0_4()), Stage(nodes, places) as stage, running(new):
        for node in [it for it in stage.nodes if it not in left]:
            stage.terminate(node)
            stage.heal()
        yield stage
