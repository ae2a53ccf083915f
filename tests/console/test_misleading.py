"""No page, link or button misleads."""

import subprocess
import unittest

from browser import ENTER, Browser, wait_until
from cluster import Cluster

JOB = """\
from waypoint import rebind, sleep, spawn

def price():
    sleep(0)
    return 1 + rebind("inventory").get("price")

def main(what, children=0):
    for _ in range(children):
        spawn(price)
    if what == "price":
        return price()
    while what == "gate" and not rebind("inventory").get("open"):
        sleep(0.1)
    if what == "sleep":
        sleep(3600)
"""
FAMILY = """\
from waypoint import rebind, sleep, spawn

def child():
    try:
        1 / 0
    finally:
        sleep(0)

def main(what):
    if what == "idle":
        spawn(sleep, 3600)
        return rebind("inventory").put("returned", 1)
    handle = spawn(child)
    if what == "fail":
        try:
            handle.join()
        except Exception:
            pass
        sleep(0)
        raise KeyError("price")
"""
HOLD = ("--on-failure", "hold")


class MisleadingTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(3, 4))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        assert self.browser.errors() == []

    def hold_enter(self, *repeats):
        key = {"key": "Enter", "code": "Enter", "windowsVirtualKeyCode": 13}
        for repeat in repeats:
            down = {"type": "keyDown", "text": "\r", "autoRepeat": repeat}
            self.browser.devtools("Input.dispatchKeyEvent", **down, **key)
        self.browser.devtools("Input.dispatchKeyEvent", type="keyUp", **key)

    def ask_to_cancel_a_running_launch(self):
        self.cluster.launch(JOB, "monday", {"a": ["gate"]})
        self.browser.open(self.cluster.link(batch="monday", id="a"))
        self.browser.click("[data-action=cancel]")
        self.browser.wait_for(".actions b", "for good")

    def let_it_end(self):
        self.cluster.put("depot-0", "open", 1)
        self.cluster.run("results", "monday", "--wait")

    def test_a_held_key_or_a_double_click_answers_no_question(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"a": ["price"]}, *HOLD)
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for("[data-action=retry]")
        browser.evaluate("document.querySelector('[data-action=cancel]').focus()")
        self.hold_enter(False, True, True)
        assert browser.texts("[data-action]") == ["Yes", "No"]
        yes = "document.querySelector('[data-action=confirm]')"
        second_click = "new MouseEvent('click', {bubbles: true, detail: 2})"
        browser.evaluate(f"{yes}.dispatchEvent({second_click})")
        browser.evaluate(f"{yes}.focus()")
        self.hold_enter(True, True)
        assert browser.texts("[data-action]") == ["Yes", "No"]
        browser.press(ENTER)
        browser.wait_for(".progress .facts", "Failed1")

    def test_a_link_never_opens_a_namesake_of_another_owner(self):
        browser, cluster = self.browser, self.cluster
        as_ann = ("--token", cluster.run("token", "create", "ann"))
        for options in (), as_ann:
            cluster.launch(JOB, "same", {"a": ["sleep"]}, *options)
        browser.open(cluster.link(find="same a"))
        browser.wait_for(".summary")
        fragment = browser.evaluate("location.hash")[1:]
        # The second time, the tab already knows whose token it has.
        for _ in range(2):
            browser.open(cluster.link(*as_ann) + fragment)
            shown = browser.wait_for("main:has(.summary), main:not(:has(h1)) .empty")
            assert "does not belong to ann" in shown
            wait_until(lambda: "token" not in browser.evaluate("location.hash"), lambda: "no token")
            assert browser.evaluate("location.hash")[1:] == fragment

    def test_a_question_is_withdrawn_when_its_launch_ends(self):
        self.ask_to_cancel_a_running_launch()
        self.let_it_end()
        self.browser.wait_for(".result")
        assert self.browser.texts("[data-action]") == []

    def test_a_cancel_that_comes_too_late_says_so(self):
        browser = self.browser
        self.ask_to_cancel_a_running_launch()
        # A hidden tab does not poll, so it never sees the outcome.
        browser.evaluate("Object.defineProperty(document, 'hidden', {get: () => self.idle = 1}), 0")
        wait_until(lambda: browser.evaluate("self.idle"), lambda: "the polls to stop")
        self.let_it_end()
        browser.evaluate("document.querySelector('[data-action=confirm]').click()")
        assert browser.wait_for(".report", ".") == "The launch was not stopped: it is done."

    def test_the_list_of_launches_follows_a_retry(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"a": ["price"]}, *HOLD)
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for(".progress .facts", "Held1")
        browser.click(".launches button")
        browser.wait_for(".launches .badge", "held")
        self.cluster.put("depot-0", "price", 41)
        browser.click("[data-action=retry]")
        browser.click("[data-action=confirm]")
        browser.wait_for(".launches .badge", "done")

    def test_a_held_main_hides_no_failed_child(self):
        self.cluster.launch(FAMILY, "monday", {"a": ["fail"]}, *HOLD)
        self.cluster.run("results", "monday", "--wait")
        self.browser.open(self.cluster.link(batch="monday", id="a"))
        self.browser.wait_for(".failure h2", "KeyError")
        assert "ZeroDivisionError at depot-0" in self.browser.texts(".failure h2")

    def require_a_failed_child(self, error):
        browser = self.browser
        check = self.cluster.command("results", "monday", "--wait", "--check")
        assert subprocess.run(check, capture_output=True, check=False).returncode == 1
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for(".progress .facts", "Done1")
        assert browser.texts(".progress .badge") == ["ended with failures"]
        browser.click(".launches input")
        browser.press(error + ENTER)
        assert browser.wait_for(".launches .badge") == "done, but a child failed"
        browser.wait_for(".launches td", error)
        browser.click(".launches td a")
        assert browser.wait_for(".heading .badge") == "done, but a child failed"

    def test_a_batch_is_not_done_if_a_child_has_failed(self):
        self.cluster.launch(FAMILY, "monday", {"a": ["end"]})
        self.require_a_failed_child("ZeroDivisionError")

    def test_a_batch_is_not_done_if_a_child_was_cancelled_after_main_had_returned(self):
        self.cluster.launch(FAMILY, "monday", {"a": ["idle"]})
        wait_until(lambda: self.cluster.run("table", "dump", "inventory"), lambda: "main to return")
        self.cluster.run("cancel", "monday")
        self.require_a_failed_child("Cancelled")

    def test_an_error_is_replaced_although_no_count_changes(self):
        browser = self.browser
        source = "from waypoint import rebind\ndef main(): 1 / rebind('inventory').get('price')"
        self.cluster.launch(source, "monday", {"a": []}, *HOLD)
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for(".failures td", "TypeError")
        # With this clock stopped, nothing is read again merely because it is old.
        browser.evaluate("(at => performance.now = () => at)(performance.now()), 0")
        browser.click(".launches button")
        browser.wait_for(".launches td", "TypeError")
        hidden = "{get: () => self.idle = 1, configurable: true}"
        browser.evaluate(f"Object.defineProperty(document, 'hidden', {hidden}), 0")
        wait_until(lambda: browser.evaluate("self.idle"), lambda: "the polls to stop")
        self.cluster.put("depot-0", "price", 0)
        self.cluster.run("retry", "monday")
        self.cluster.run("results", "monday", "--wait")
        browser.evaluate("delete document.hidden")
        browser.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
        browser.wait_for(".failures td", "ZeroDivisionError")
        browser.wait_for(".launches td", "ZeroDivisionError")

    def test_a_forgotten_launch_has_no_buttons(self):
        browser = self.browser
        self.ask_to_cancel_a_running_launch()
        browser.click("[data-action=dismiss]")
        hidden = "{get: () => self.idle = 1, configurable: true}"
        browser.evaluate(f"Object.defineProperty(document, 'hidden', {hidden}), 0")
        wait_until(lambda: browser.evaluate("self.idle"), lambda: "the polls to stop")
        self.let_it_end()
        self.cluster.run("forget", "monday")
        browser.evaluate("delete document.hidden")
        browser.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
        browser.wait_for("main", "has been forgotten")
        assert browser.texts("[data-action]") == []

    def test_a_held_child_is_named_and_main_is_still_shown(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"a": ["sleep", 1]}, *HOLD)
        browser.open(self.cluster.link(batch="monday", id="a"))
        browser.wait_for(".failure", "TypeError")
        browser.wait_for(".summary", "Agentmain")
        child = browser.wait_for(".agents a")
        browser.wait_for(".failure header", f"agent {child}")

    def test_inspect_blames_main_only_if_main_is_held(self):
        self.cluster.launch(JOB, "monday", {"child": ["sleep", 1], "own": ["price"]}, *HOLD)

        def report(id):
            command = self.cluster.command("inspect", "monday", id)
            text = subprocess.run(command, capture_output=True, text=True, check=False).stdout
            return "TypeError" in text and "held after a failure" in text and text

        assert "`main` failed" not in wait_until(lambda: report("child"), lambda: "a held child")
        assert "`main` failed" in wait_until(lambda: report("own"), lambda: "a held main")

    def test_search_finds_a_launch_whose_batch_and_id_have_spaces(self):
        self.cluster.launch(JOB, "monday night run", {"first one": ["end"]})
        self.browser.open(self.cluster.link(find="monday night run first one"))
        assert "Nothing matches" not in self.browser.wait_for(".result, .results .empty")
        assert self.browser.texts("h1") == ["first one"]

    def test_failures_says_that_it_counts_agents(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"a": ["sleep", 3]}, *HOLD)
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for(".failures td.number", "3")
        browser.wait_for(".progress .facts", "Held1")
        assert browser.texts(".failures th.number") == ["Held agents", "Failed agents"]
        browser.wait_for(".failures .badge", "3 agents")
