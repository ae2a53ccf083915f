"""Labels, and the calls that find launches and their visits."""

from datetime import timedelta

import pytest
from waypoint.client import Invalid, Launch, NoSuchLaunch, Program
from waypoint.testing import Cluster

JOB = Program.from_source("from waypoint import go\ndef main(number):\n    assert go('depot-1')\n    return 1 / number\n")


def test_launches_are_found_by_their_labels_and_have_visits(cluster: Cluster) -> None:
    client, acme = cluster.client, {"customer": "a&b=é"}
    client.launch(JOB, "b", [("a", "depot-0", [1], acme), Launch("z", "depot-0", [0], acme), ("p", "depot-0", [1])])
    assert {each.id: each.labels for each in client.results("b")} == {"a": acme, "z": acme, "p": {}}

    assert sorted(each["id"] for each in client.launches("b*", labels=acme, since=timedelta(days=1))) == ["a", "z"]
    assert [each["id"] for each in client.launches(status=["failed", "held"])] == ["z"]
    assert len(list(client.launches(limit=2))) == 2
    visits = client.history("b", "z")["visits"]
    assert [(each["place"], each["line"]) for each in visits] == [("depot-0", None), ("depot-1", 3)]

    with pytest.raises(NoSuchLaunch):
        client.history("b", "other")
    with pytest.raises(Invalid, match="status"):
        list(client.launches(status="lost"))
    for bad in [{"a=b": ""}, {"k": 1}, {"k": "é" * 129}, {str(number): "" for number in range(17)}, ["k"]]:
        with pytest.raises(Invalid, match="label"):
            client.launch(JOB, "c", [("a", "depot-0", [1], bad)])  # type: ignore[list-item]
