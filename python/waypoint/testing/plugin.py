"""The pytest plugin, which pip registers."""

from collections.abc import Iterator

import pytest

from .binary import NoBinary
from .cluster import Cluster


def pytest_configure(config: pytest.Config) -> None:
    marker = "waypoint(places=4, nodes=None, timeout=30): the shape of the test's `cluster`"
    config.addinivalue_line("markers", marker)


@pytest.fixture
def cluster(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    """A real Waypoint cluster for this test alone. `@pytest.mark.waypoint(places=8)` shapes it.

    `WAYPOINT_CLUSTER` names it during the test, so `Client()` and the `waypoint` command find it.
    """
    marker = request.node.get_closest_marker("waypoint")
    try:
        started = Cluster(*marker.args, **marker.kwargs) if marker else Cluster()
    except NoBinary as error:
        raise pytest.fail.Exception(str(error), pytrace=False) from None
    with started:
        monkeypatch.setenv("WAYPOINT_CLUSTER", str(started.directory))
        monkeypatch.delenv("WAYPOINT_TOKEN", raising=False)
        yield started
        started.check()
