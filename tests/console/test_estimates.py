"""Which batch the front page shows, and the time that it says is left."""

import subprocess
import unittest
from pathlib import Path

from browser import Browser
from cluster import Cluster

JOB = "from waypoint import sleep\ndef main(seconds):\n    sleep(seconds)\n"
# Shows a panel of its own a batch of 10,000, every five seconds of a clock of its own. `null` is an outage.
REPLAY = """import('./progress.js').then(({Progress}) => {
  const [panel, now] = [new Progress(), Date.now];
  arguments[0].forEach((done, tick) => {
    Date.now = () => 5000 * tick;
    const counts = {done: done ?? 0, running: 10, held: 0, failed: 0, acknowledged: (done ?? 0) + 10};
    panel.show({name: 'b-of-10000', seconds: 5 * (tick + 1), ...counts}, done === null);
  });
  Date.now = now;
  return panel.element.querySelector('.time-left b').textContent;
})"""


class EstimateTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(1, 1))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        assert self.browser.errors() == []

    def test_a_batch_stays_in_front_between_two_of_its_launches(self):
        path = Path(self.cluster.scratch, "night.py")
        path.write_text(JOB)
        command = self.cluster.command("launch", path, "--batch", "night")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        launcher = self.enterContext(subprocess.Popen(command, bufsize=0, **pipes))
        self.addCleanup(launcher.kill)
        launcher.stdin.write(b'{"id": "first", "place": "depot-0", "args": [0]}\n')
        launcher.stdout.readline()
        self.cluster.launch(JOB, "newer", {"a": [0]})
        self.cluster.run("results", "newer", "--wait")
        self.browser.open(self.cluster.link())
        assert self.browser.wait_for(".progress h2 a") == "night"

    def test_sleepers_get_no_estimate_from_the_launches_that_were_quick(self):
        self.cluster.launch(JOB, "monday", {f"a{n}": [3600 if n < 5 else 0] for n in range(100)})
        self.browser.open(self.cluster.link())
        self.browser.wait_for(".progress .facts", "Done95")
        self.browser.command("/refresh")
        assert "left" not in self.browser.wait_for(".time-left")
        self.browser.wait_for(".time-left", "no launch has ended lately")

    def test_neither_catching_up_nor_a_pace_that_is_over_shortens_the_time(self):
        self.browser.open(self.cluster.link())
        self.browser.wait_for("#freshness", "Live")
        steady = [50 * tick for tick in range(1, 21)]
        for counts, expected in [
            (steady, "15 min"),
            ([*steady, *[None] * 17, 1000, 1500, 2000], "13 min"),
            ([*steady, 1000], "No estimate"),
            ([0, 1, 1, 2, 2], "34 h 42 min"),
        ]:
            assert self.browser.evaluate(REPLAY, counts) == expected
