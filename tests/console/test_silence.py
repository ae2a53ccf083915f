"""What is silent or absent is not shown as empty, live or done."""

import re
import unittest
from pathlib import Path

from browser import Browser, wait_until
from cluster import Cluster
from tls import trusting_browser

SLOW_PLAN = """\
from waypoint import sleep
def plan(due):
    sleep(3600)
    yield {"id": "a", "place": "depot-0"}
def main():
    pass
"""
BROKEN_PLAN = (
    "def plan(due):\n    raise ValueError('no depots')\n    yield\ndef main():\n    pass\n"
)
RECEIVER = (
    "from waypoint import receive, travel\ndef main(place):\n    travel(place)\n    receive()\n"
)
PARENT = "from waypoint import spawn\ndef child():\n    1 / 0\ndef main(fails):\n    if fails:\n        spawn(child)\n"
OUTLIVED = "from waypoint import sleep, spawn\ndef main():\n    spawn(sleep, 3600)\n"
BROKEN = "def main():\n    1 / 0\n"
TICK = "-20250330T010000Z"


class SilenceTest(unittest.TestCase):
    def start(self, nodes, places):
        self.cluster, self.browser = (
            self.enterContext(Cluster(nodes, places)),
            self.enterContext(Browser()),
        )
        return self.cluster, self.browser

    def tearDown(self):
        self.assertEqual(self.browser.errors(), [])

    def tick(self, name, source):
        job = Path(self.cluster.scratch, "planned.py")
        job.write_text(source)
        self.cluster.run("schedule", "set", name, job, "--cron", "0 1 29 2 *")
        self.cluster.run("schedule", "run", name, "--at", "2025-03-30T01:00:00Z")

    def test_a_plan_is_shown_while_it_runs_and_after_it_has_failed(self):
        cluster, browser = self.start(1, 2)
        self.tick("broken", BROKEN_PLAN)
        browser.open(cluster.link())
        browser.wait_for(".failures .plan", "ValueError: no depots")
        browser.click(".failures .plan a")
        browser.wait_for(".heading", "broken" + TICK)
        browser.wait_for(".progress header", "launch unfinished")
        browser.wait_for(".failures .plan", "ValueError: no depots")

        self.tick("slow", SLOW_PLAN)
        browser.open(cluster.link(batch="slow" + TICK))
        browser.wait_for(".progress header", "launching")
        browser.click("[data-action=cancel]")
        browser.click("[data-action=confirm]")
        browser.wait_for(".report", "is cancelled")

    def test_a_launch_that_waits_at_a_silent_place_is_not_live(self):
        cluster, browser = self.start(6, 6)
        cluster.run("status", "--wait-healthy")
        cluster.launch(RECEIVER, "b", {"a": ["depot-3"]})
        browser.open(cluster.link(batch="b", id="a"))
        browser.wait_for(".summary .wait", "message")
        cluster.kill("n4")
        cluster.kill("n5")
        browser.wait_for("#freshness", "Partial")
        browser.wait_for("#notices", "depot-3")
        self.assertNotRegex(browser.texts(".summary")[0], "Hops0|0 B")

    def test_a_silent_keeper_of_schedules_is_named_and_no_dead_node_is_offered(self):
        cluster, browser = self.start(3, 3)
        cluster.run("status", "--wait-healthy")
        browser.open(cluster.link(page="schedules"))
        browser.wait_for("main", "There are no schedules")
        cluster.kill("n1")
        cluster.kill("n2")
        browser.wait_for("#notices", "Cannot refresh")
        may_be_up = "import('./session.js').then(({ mayBeUp }) => mayBeUp('n1') || mayBeUp('n2'))"
        wait_until(lambda: not browser.evaluate(may_be_up), lambda: "the passes to be renewed")
        cluster.kill("n0")
        browser.wait_for("#notices", "n0 does not answer")
        self.assertEqual(browser.texts(".notice button"), [])

    def test_the_visits_are_those_of_the_agent_that_is_shown(self):
        cluster, browser = self.start(1, 1)
        cluster.launch(OUTLIVED, "b", {"a": []})
        browser.open(cluster.link(batch="b", id="a"))
        browser.wait_for(".summary .wait", "sleep")
        child = re.search("Agent([0-9a-f]{8})", browser.texts(".summary")[0])[1]
        browser.wait_for("main", f"Visits of {child}")

    def test_a_retry_in_an_outage_says_that_launches_may_still_be_held(self):
        cluster, browser = self.start(6, 6)
        cluster.run("status", "--wait-healthy")
        for place in ("depot-0", "depot-3"):
            cluster.launch(BROKEN, "b", {place: []}, "--on-failure", "hold", place=place)
        browser.open(cluster.link(batch="b"))
        browser.wait_for(".progress .facts", "Held2")
        cluster.kill("n4")
        cluster.kill("n5")
        browser.click("[data-action=retry]")
        browser.click("[data-action=confirm]")
        browser.wait_for(".report", "may still be held")

    def test_find_shows_a_failed_child_and_a_dead_node_and_signing_out_leaves_nothing(self):
        cluster, browser = self.start(1, 1)
        cluster.launch(PARENT, "monday", {"sound": [False], "parent": [True]})
        cluster.run("results", "monday", "--wait")
        browser.open(cluster.link(launches=""))
        browser.click("input[name=in]")
        browser.press("monday ")
        browser.click(".finder button")
        self.assertIn("done, but a child failed", browser.wait_for(".found tr", "parent"))
        self.assertNotIn("child", browser.wait_for(".found tr", "sound"))
        cluster.kill("n0")
        browser.click(".finder button")
        browser.wait_for("#notices", "n0 does not answer")
        cluster.revive()
        browser.wait_for(".sign-in")

        browser.open(cluster.link(batch="monday"))
        browser.wait_for(".progress", "monday")
        browser.click("#search input")
        browser.press("secret")
        browser.click("#sign-out")
        browser.wait_for(".sign-in", "You have signed out")
        left = browser.evaluate(
            "[document.title, location.hash, document.querySelector('#search input').value]"
        )
        self.assertEqual(left, ["Waypoint", "", ""])


class OverTlsTest(SilenceTest):
    def start(self, nodes, places):
        self.cluster, self.browser = trusting_browser(self, nodes, places)
        return self.cluster, self.browser
