"""What the person on call sees, and can do."""

import unittest

from browser import ENTER, Browser
from cluster import Cluster
from tls import trusting_browser

JOB = """\
from waypoint import rebind, sleep

def main(key):
    sleep(0)
    return 1 + rebind("inventory").get(key) if key else 1 / 0
"""
LAUNCHES = {"..": ["price"], "a2": ["price"], "zero": [""]}


class OnCallTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(3, 4))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        assert self.browser.errors() == []

    def confirm(self, selector, question):
        self.browser.click(selector)
        self.browser.wait_for(".actions b", question)
        self.browser.click("[data-action=confirm]")

    def test_held_launches_are_grouped_listed_retried_and_cancelled(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", LAUNCHES, "--on-failure", "hold")
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for(".progress .facts", "Held3")
        browser.wait_for(".failures tbody tr:first-child", "job.py:520")  # 2 held and 0 failed
        browser.click(".launches input")
        browser.press(".." + ENTER)
        browser.click(".launches td a")
        browser.wait_for(".failure", "TypeError")

        self.cluster.put("depot-0", "price", 41)
        self.confirm("[data-action=retry]", "Retry this launch?")
        browser.wait_for(".result", "42")
        browser.click("nav a.name")
        self.confirm("[data-error=TypeError]", "held for TypeError")
        browser.wait_for(".report", "1 launch retried")
        browser.wait_for(".progress .facts", "Done2Running0Held1")
        self.confirm("[data-action=cancel]", "for good")
        browser.wait_for(".progress .facts", "Done2Running0Failed1")

    def test_a_link_works_for_all_and_a_reader_can_change_nothing(self):
        browser, cluster = self.browser, self.cluster
        as_ann = ("--token", cluster.run("token", "create", "ann"))
        as_reader = ("--token", cluster.run("token", "create", "ann", "--role", "reader"))
        cluster.launch(JOB, "monday", LAUNCHES, "--on-failure", "hold", *as_ann)
        for options, buttons in [((), 2), (as_ann, 2), (as_reader, 0)]:
            browser.open("about:blank")
            browser.open(cluster.link(*options, batch="@ann/monday", id="zero"))
            browser.wait_for(".failure", "ZeroDivisionError")
            assert len(browser.texts("[data-action]")) == buttons
            link = browser.evaluate("document.querySelector('nav a.name').hash")
            assert link == "#batch=%40ann%2Fmonday"
        attempt = "import('./session.js').then((it) => it.post(['batches', 'monday', 'retry']))"
        assert browser.evaluate(f"{attempt}.catch((error) => error.code)") == "forbidden"

    def test_the_headline_says_how_bad_it_is_and_what_to_do(self):
        browser = self.browser
        browser.open(self.cluster.link(place="depot-0"))
        browser.wait_for("#freshness", "via n0")
        self.cluster.kill("n1")
        browser.wait_for(".notice.warn", "All depots serve; start n1.")
        browser.wait_for(".place-details", "n1 unreachable")
        self.cluster.kill("n2")
        browser.wait_for(".notice.bad", "4 of 4 depots do not serve; start n1, n2.")
        self.cluster.kill("n0")
        browser.wait_for(".notice.bad", "n0 does not answer")
        assert browser.texts(".notice button") == []


class OverTlsTest(OnCallTest):
    def setUp(self):
        self.cluster, self.browser = trusting_browser(self, 3, 4)
