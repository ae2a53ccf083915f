"""The pytest plugin, which pip registers."""

import sys
from collections.abc import Iterator

import pytest

from waypoint.client import Error

from .binary import NoBinary
from .cluster import Cluster


def pytest_configure(config: pytest.Config) -> None:
    marker = "waypoint(places=4, nodes=None, timeout=30, decimals=False): shapes the test's `cluster`"
    config.addinivalue_line("markers", marker)
    for name, module in list(sys.modules.items()):
        if name.startswith(("waypoint.client.", "waypoint.testing.")):
            vars(module)["__tracebackhide__"] = _speaks_for_itself


def _speaks_for_itself(raised: "pytest.ExceptionInfo[BaseException] | None") -> bool:
    """Pytest then shows the test's own line and the message, and none of this package's frames."""
    return raised is not None and raised.errisinstance((Error, TimeoutError))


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
