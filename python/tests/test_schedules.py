"""Schedules."""

from datetime import UTC, datetime, timedelta

import pytest
from waypoint.client import Invalid, LeaseExpired, NoSuchSchedule, Program
from waypoint.testing import Cluster

NIGHT = Program.from_source("""
from waypoint import places

def plan(due):
    for depot in places()[:2]:
        yield {"id": depot, "place": depot, "args": [due]}
    assert due % 60 == 0, "off the minute"

def main(due):
    return due
""")


def test_a_schedule_is_set_run_paused_and_deleted(cluster: Cluster) -> None:
    client, due = cluster.client, datetime(2025, 3, 30, 1, tzinfo=UTC)
    client.set_schedule("uk", NIGHT, cron="30 1 29 2 *", zone="Europe/London", keep=timedelta(days=14))
    client.pause_schedule("uk")
    batch = client.run_schedule("uk", at=due)
    assert batch == "uk-20250330T010000Z"
    assert [each.result for each in client.results(batch)] == [due.timestamp()] * 2
    with pytest.raises(LeaseExpired, match="the plan .* off the minute"):
        list(client.results(client.run_schedule("uk", at=due.timestamp() + 1)))

    shown = client.schedule("uk", after=due, count=1)
    assert (shown["paused"], shown["next"], shown["keep_seconds"]) == (True, ["2028-02-29T01:30:00Z"], 14 * 86400)
    assert [run["status"] for run in shown["runs"]] == ["done", "failed"]
    for change, keep in ({}, 14 * 86400), ({"keep": "forever"}, None):
        client.set_schedule("uk", NIGHT, cron="45 1 29 2 *", **change)
        assert [client.schedule("uk")[it] for it in ("zone", "keep_seconds")] == ["Europe/London", keep]
    client.resume_schedule("uk")
    assert [(each["name"], each["paused"]) for each in client.schedules()] == [("uk", False)]
    with pytest.raises(Invalid, match="time zone"):
        client.run_schedule("uk", at=due.replace(tzinfo=None))
    client.delete_schedule("uk")
    with pytest.raises(NoSuchSchedule):
        client.schedule("uk")
