"""The console says no more than the cluster knows."""

import json
import subprocess
import unittest
from pathlib import Path

from browser import Browser
from cluster import Cluster

SLEEPER = "from waypoint import sleep, travel\ndef main():\n    travel('depot-0')\n    sleep(3600)\n"


class TruthTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(5, 10))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        self.assertEqual(self.browser.errors(), [])

    def start(self, *arguments):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        command = self.cluster.command(*arguments)
        process = self.enterContext(subprocess.Popen(command, bufsize=0, **pipes))
        self.addCleanup(process.kill)
        return process

    def test_a_batch_is_not_done_while_its_launcher_sends_or_after_that_has_died(self):
        browser, path = self.browser, Path(self.cluster.scratch, "job.py")
        path.write_text("def main():\n    pass\n")
        launcher = self.start("launch", path, "--batch", "monday")
        launcher.stdin.write(b'{"id": "first", "place": "depot-0"}\n')
        launcher.stdout.readline()
        browser.open(self.cluster.link())
        browser.wait_for(".progress header", "launching")
        self.assertNotRegex(browser.texts(".progress")[0], "%|Ended")
        launcher.kill()
        browser.wait_for(".progress header", "launch unfinished")
        self.assertNotRegex(browser.texts(".progress")[0], "%|Ended")
        self.assertIn("launch unfinished", self.cluster.run("batches"))
        self.cluster.run("close", "monday")
        browser.wait_for(".progress header", "done")

    def test_a_timed_night_has_no_share_and_stays_in_front_with_its_time_left(self):
        browser, cluster = self.browser, self.cluster
        # At this rate it seldom has a launch running.
        self.start("night", "--seconds", 7200, "--rate", 20)
        browser.open(cluster.link())
        browser.wait_for(".progress", "night-")
        cluster.launch("def main():\n    pass\n", "newer", {"a": []})
        browser.wait_for(".batches", "newer")
        shown = browser.texts(".progress")[0]
        self.assertRegex(shown, r"night-.*(2 h 0|1 h \d+) minof launching left")
        self.assertNotIn("%", shown)

    def test_an_outage_invents_no_launch_and_no_home_and_marks_the_counts(self):
        browser, cluster = self.browser, self.cluster
        places = cluster.status()["places"]
        spared = {"n0", *places[0]["replicas"]}
        victim = next(place for place in places if len(set(place["replicas"]) - spared) == 2)
        cluster.launch(SLEEPER, "monday", {"local": []})
        cluster.launch(SLEEPER, "monday", {f"a{n}": [] for n in range(30)}, place=victim["name"])
        browser.open(cluster.link(by="agents", place="depot-0"))
        browser.wait_for(".place-details", "Agents31")
        for node in set(victim["replicas"]) - spared:
            cluster.kill(node)
        browser.wait_for(".progress .facts", "Done≥ 0Running≥ 1Failed≥ 0")

        def lacks_its_registrar(id):
            command = cluster.command("inspect", "monday", id, "--json")
            answer = subprocess.run(command, capture_output=True, check=False).stdout
            return answer and json.loads(answer)["home"] is None

        real = next(filter(lacks_its_registrar, (f"a{n}" for n in range(30))))
        browser.open(cluster.link(find=real))
        browser.wait_for(".summary", "Home–")
        invented = next(filter(lacks_its_registrar, (f"nobody{n}" for n in range(30))))
        browser.open(cluster.link(find=invented))
        browser.wait_for(".results", "Nothing matches at the places that answered")

    def test_the_state_from_before_a_dropped_step_is_labelled(self):
        source = "import waypoint\ndef main():\n    waypoint.sleep(0)\n    while True:\n        pass\n"
        self.cluster.launch(source, "monday", {"spin": []}, "--fuel", 100_000)
        self.browser.open(self.cluster.link(batch="monday", id="spin"))
        self.browser.wait_for(".failure", "BudgetExceeded")
        self.browser.wait_for(".earlier", "from before that step")

    def test_a_forgotten_agent_is_no_longer_shown_as_asleep(self):
        browser = self.browser
        self.cluster.launch(SLEEPER, "monday", {"a": []})
        browser.open(self.cluster.link(batch="monday", id="a"))
        browser.wait_for(".wait", "asleep")
        # A hidden tab does not poll, so it never sees the outcome.
        hide = "Object.defineProperty(document, 'hidden', {value: true, configurable: true}) && 0"
        browser.evaluate(hide)
        browser.wait_for("#freshness", "Stale")
        for command in ["cancel"], ["results", "--wait"], ["forget"]:
            self.cluster.run(*command, "monday")
        browser.evaluate("delete document.hidden")
        browser.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
        self.assertNotRegex(browser.wait_for("main", "has been forgotten"), "asleep|running")
