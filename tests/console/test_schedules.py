"""The page of schedules."""

import tempfile
import unittest
from pathlib import Path

from browser import Browser
from cluster import Cluster

JOB = """\
def plan(due):
    yield {"id": "a", "place": "depot-0"}
    raise ValueError("<b>no depots</b>")

def main():
    pass
"""


class SchedulesTest(unittest.TestCase):
    def test_a_failing_schedule_shows_its_error_as_text_and_links_to_its_batch(self) -> None:
        cluster, browser = self.enterContext(Cluster(1, 1)), self.enterContext(Browser())
        job = Path(self.enterContext(tempfile.TemporaryDirectory())) / "job.py"
        job.write_text(JOB)
        cluster.run("schedule", "set", "uk", str(job), "--cron", "0 1 29 2 *")
        cluster.run("schedule", "run", "uk", "--at", "2025-03-30T01:00:00Z")
        browser.open(cluster.link())
        browser.click("#schedules")
        browser.wait_for(".schedule header", "failing")
        browser.wait_for(".schedule tbody", "ValueError: <b>no depots</b>")
        browser.click(".schedule a.name")
        browser.wait_for(".heading", "uk-20250330T010000Z")
        self.assertEqual(browser.errors(), [])
