"""Finding launches by their labels, and a launch's timeline."""

import json
import unittest
from pathlib import Path

from browser import ENTER, Browser, wait_until
from cluster import Cluster
from tls import trusting_browser

JOB = """\
from waypoint import go, receive

def main(hops):
    for turn in range(hops):
        assert go(f"depot-{1 - turn % 2}")
    return receive() if hops == 1 else hops
"""
MARKUP = "<img src=x onerror=alert(1)>"
LAUNCHES = {"long": (200, "acme"), "waiting": (1, "acme"), "odd": (0, MARKUP)}


class FindingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(1, 2))
        self.browser = self.enterContext(Browser())

    def test_a_search_leads_to_a_timeline_and_labels_stay_text(self) -> None:
        browser, cluster = self.browser, self.cluster
        job = Path(cluster.scratch, "job.py")
        job.write_text(JOB)
        lines = [
            json.dumps({"id": id, "place": "depot-0", "args": [hops], "labels": {"customer": customer}})
            for id, (hops, customer) in LAUNCHES.items()
        ]
        cluster.run("launch", job, "--batch", "monday", input="\n".join(lines))

        browser.open(cluster.link())
        browser.click("#find")
        browser.click(".finder button")
        browser.wait_for(".found .label", MARKUP)
        assert len(browser.texts(".found tbody tr")) == 3 and browser.texts(".found img") == []

        browser.click("#search input")
        browser.press("customer=acme" + ENTER)
        browser.wait_for(".finder input[value='customer=acme']")
        browser.wait_for(".found tbody", "waiting")
        assert sorted(browser.texts(".found td:first-child")) == ["long", "waiting"]

        browser.click(".found a[title^=long]")
        browser.wait_for(".timeline .gap", "73 more visits")
        assert len(browser.texts(".timeline .visit")) == 128
        browser.wait_for(".timeline .visit:last-child", "job.py:5")

        wait_until(lambda: cluster.run("list", "--waiting", "message"), lambda: "one to wait for a message")
        browser.click(".timeline .label")
        browser.click(".finder [name=waiting]")
        browser.click(".finder button")
        browser.wait_for(".finder [name=waiting][checked]")
        browser.wait_for(".found tbody", "running")
        assert browser.texts(".found td:first-child") == ["waiting"]
        browser.click(".found td a")
        browser.wait_for(".timeline .visit:last-child", "depot-1")
        assert browser.texts(".timeline .visit b") == ["depot-0", "depot-1"]
        self.assertEqual(browser.errors(), [])


class OverTlsTest(FindingTest):
    def setUp(self) -> None:
        self.cluster, self.browser = trusting_browser(self, 1, 2)
