"""What the console has done or found, it does not leave out."""

import unittest

from browser import ENTER, Browser
from cluster import Cluster

JOB = """\
from waypoint import sleep, spawn

def main(what):
    if what == "child":
        spawn(lambda: 1 / 0)
    if what == "sleep":
        sleep(3600)
    assert what != "fail"
"""


class OmissionTest(unittest.TestCase):
    def start(self, nodes, places):
        self.cluster = self.enterContext(Cluster(nodes, places))
        self.browser = self.enterContext(Browser())
        return self.cluster, self.browser

    def tearDown(self):
        assert self.browser.errors() == []

    def test_a_cancel_during_an_outage_says_that_it_is_partial_and_is_finished_afterwards(self):
        cluster, browser = self.start(5, 10)
        places = cluster.status()["places"]
        spared = {"n0", *places[0]["replicas"]}
        victim = next(place for place in places if len(set(place["replicas"]) - spared) == 2)
        cluster.launch(JOB, "monday", {"near": ["sleep"]})
        cluster.launch(JOB, "monday", {"far": ["sleep"]}, place=victim["name"])
        for node in set(victim["replicas"]) - spared:
            cluster.kill(node)
        browser.open(cluster.link(batch="monday"))
        browser.click("[data-action=cancel]")
        browser.click("[data-action=confirm]")
        assert "Part of the batch may be cancelled already" in browser.wait_for(".report", ".")
        browser.wait_for(".progress .facts", "Failed≥ 1")
        cluster.revive()
        browser.wait_for(".report", "Whatever had not ended is cancelled")
        browser.wait_for(".progress .facts", "Running0Failed2")

    def test_search_looks_in_every_batch_or_says_that_it_has_not(self):
        cluster, browser = self.start(1, 1)
        for day in range(20):
            cluster.launch(JOB, f"day-{day}", {"all": ["end"]} | ({"rare": ["end"]} if day in (0, 19) else {}))
        browser.open(cluster.link(find="rare"))
        browser.wait_for(".results td, .result")
        assert browser.texts(".results td + td") == ["launch of day-19", "launch of day-0"]
        # Each reading of this clock finds it ten seconds later.
        browser.evaluate("(at => Date.now = () => at += 10_000)(Date.now()), 0")
        browser.evaluate("location.hash = 'find=all'")
        browser.wait_for(".notice", "batches were not searched")

    def test_the_filter_for_failures_has_launches_whose_child_failed(self):
        cluster, browser = self.start(1, 1)
        cluster.launch(JOB, "monday", {what: [what] for what in ("end", "child", "fail")})
        browser.open(cluster.link(batch="monday"))
        browser.wait_for(".progress .facts", "Done2Running0Failed1")
        browser.evaluate("document.querySelector('.launches select').value = 'failed'")
        browser.click(".launches input")
        browser.press(ENTER)
        browser.wait_for(".launches td")
        assert sorted(browser.texts(".launches td a")) == ["child", "fail"]
