"""The console in headless Chromium, against a cluster of real processes.

    cargo build && python3 -m unittest discover -s tests/console

Nothing here asserts how long something takes. Each test also fails on any uncaught exception in the
page, and on any breach of its content security policy.
"""

import json
import subprocess
import unittest

from browser import ENTER, ESCAPE, RIGHT, Browser, wait_until
from cluster import Cluster

NODES, PLACES = 5, 10
HOSTILE = "<img src=x onerror=alert(1)></script>\"'&id=%00#/?é"
BIG = 123456789012345678901234567890

JOB = '''\
from waypoint import rebind, sleep, spawn, travel

stock = rebind("inventory")

def wait_at(gate):
    # <script>alert(2)</script>
    while not stock.get(gate):
        sleep(0.5)

def main(what, value):
    travel("depot-1")
    travel("depot-2")
    print(value)
    if what == "fail":
        raise ValueError(value)
    if what == "wait":
        spawn(wait_at, "never")
        wait_at("never")
    return value
'''

TRAVELLER = """\
from waypoint import rebind, sleep, travel

def main(depot):
    while not rebind("inventory").get("leave"):
        sleep(0.1)
    travel(depot)
"""


class ConsoleTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(NODES, PLACES))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        self.assertEqual(self.browser.errors(), [])

    def search(self, text):
        self.browser.press("/" + text + ENTER)

    def requests(self):
        return self.browser.evaluate("performance.getEntriesByType('resource').map((each) => each.toJSON())")

    def test_the_token_is_asked_for_and_stays_out_of_addresses(self):
        browser = self.browser
        link = self.cluster.run("console")
        origin, token = link.split("/console/#token=")
        browser.open(origin)
        browser.wait_for(".sign-in")
        browser.press("wrong" + ENTER)
        browser.wait_for(".sign-in .error", "the token is wrong")
        browser.press(token + ENTER)
        browser.wait_for("#freshness", "Live")
        browser.click("#sign-out")
        browser.wait_for(".sign-in")

        browser.open(link)
        browser.wait_for("#freshness", "Live")
        self.assertNotIn(token, browser.evaluate("location.href"))
        for request in self.requests():
            self.assertTrue(request["name"].startswith(origin) and token not in request["name"], request)

    def test_the_link_in_the_history_signs_nobody_in_again(self):
        link = self.cluster.link()
        self.browser.open(link)
        self.browser.wait_for("#freshness", "Live")
        self.browser.click("#sign-out")
        self.browser.open(link)
        self.browser.wait_for(".sign-in .error", "the link has been used")

    def test_a_failed_child_is_shown_while_its_launch_runs(self):
        source = "from waypoint import receive, spawn\ndef main():\n    spawn(lambda: 1 / 0)\n    receive()\n"
        self.cluster.launch(source, "monday", {"parent": []})
        self.browser.open(self.cluster.link())
        self.browser.wait_for(".failures", "ZeroDivisionError")
        self.browser.click(".failures a")
        self.browser.wait_for(".failure", "ZeroDivisionError at depot-0")

    def test_as_many_failures_of_another_batch_replace_those_of_a_forgotten_one(self):
        browser = self.browser

        def fail_in(batch):
            self.cluster.launch(JOB, batch, {"bad": ["fail", f"on {batch}"]})
            subprocess.run(self.cluster.command("results", batch, "--wait"), capture_output=True)

        fail_in("monday")
        browser.open(self.cluster.link())
        browser.wait_for(".failures", "on monday")
        # A hidden tab does not poll, so it never sees a total other than one.
        browser.evaluate("Object.defineProperty(document, 'hidden', {value: true, configurable: true}) && 0")
        self.cluster.run("forget", "monday")
        fail_in("tuesday")
        browser.evaluate("delete document.hidden && document.dispatchEvent(new Event('visibilitychange'))")
        self.assertNotIn("monday", browser.wait_for(".failures", "on tuesday"))

    def test_the_front_page_shows_progress_plots_places_and_failures(self):
        browser = self.browser
        launches = {f"a{n}": ["end", n] for n in range(6)} | {"bad": ["fail", "no"], "slow": ["wait", 0]}
        self.cluster.launch(JOB, "monday-of-10", launches)
        browser.open(self.cluster.link())
        browser.wait_for(".progress", "70% of 10 launches")
        browser.wait_for(".progress .facts", "Done6Running1Failed1")
        browser.wait_for(".failures", "ValueError no")
        browser.wait_for(".plot .series-0 .line[d^=M]")
        browser.wait_for(".plot .series-1 .line[d^=M]")
        browser.wait_for(".legend", f"{PLACES} healthy")

        browser.click(".grid [data-place=depot-1]")
        browser.press(RIGHT)
        browser.wait_for(".place-details h3", "depot-2")
        browser.wait_for(".place-details", "Agents2")
        browser.press(ESCAPE)
        browser.click("[data-measure=agents]")
        browser.wait_for(".place-details table", "depot-22")  # its name, and then its two agents
        self.search("depot-7")
        browser.wait_for(".place-details h3", "depot-7")

        colour = "getComputedStyle(document.body).backgroundColor"
        before = browser.evaluate(colour)
        browser.click("#theme")
        self.assertNotEqual(browser.evaluate(colour), before)

    def test_an_agent_s_page_shows_its_source_stack_and_path(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"slow": ["wait", "cargo"], "big": ["end", BIG]})
        browser.open(self.cluster.link())
        browser.wait_for(".progress", "monday")
        self.search("slow")
        browser.wait_for(".line.current[data-line='8']", "sleep(0.5)")
        browser.wait_for(".variables", "gate'never'")
        self.assertEqual(browser.texts(".path li"), ["depot-0", "depot-1", "depot-2"])
        browser.click("[data-frame='0']")
        browser.wait_for(".line.current", 'wait_at("never")')
        browser.wait_for(".variables", "value'cargo'")
        browser.click(".agents a")
        browser.wait_for(".agents a", "main")
        self.search("monday big")
        browser.wait_for(".result", str(BIG))
        self.search("nobody")
        browser.wait_for(".results", "Nothing matches")

    def test_a_result_is_shown_as_it_was_returned(self):
        numbers = [1.0, -0.0, 1e-07, 1e16, 2**53 + 1, -BIG, 10**400]
        texts = ["", "\\", '\\"', '"result": [1, {', "é\n"]
        nested = {"10": numbers, "9": texts, "outcome": {"result": [[], {}, [None, True]]}}
        results = {"float": 1.0, "none": None, "text": "}", "empty": [], "nested": nested}
        self.cluster.launch("def main(value):\n    return value\n", "monday", {id: [it] for id, it in results.items()})
        self.cluster.launch("def main():\n    return list(range(20_000))\n", "monday", {"long": []})
        for id, result in results.items():
            self.browser.open(self.cluster.link(batch="monday", id=id))
            self.browser.wait_for("h1", id)
            self.assertEqual(self.browser.wait_for(".result pre"), json.dumps(result, indent=2, ensure_ascii=False))
            self.assertEqual(self.browser.texts(".incomplete"), [])
        self.browser.open(self.cluster.link(batch="monday", id="long"))
        shown = self.browser.wait_for(".result pre", "prints the whole")
        self.assertEqual(shown[:50_000], json.dumps(list(range(20_000)), indent=2)[:50_000])

    def test_it_says_when_lines_may_be_missing_from_an_output(self):
        source = (
            "from waypoint import AgentFailed, sleep, spawn, travel\n"
            "def child():\n    travel('depot-1')\n    sleep(3600)\n"
            "def main():\n    try:\n        spawn(child).join()\n    except AgentFailed:\n        return 'went on'\n"
        )
        self.cluster.launch(source, "monday", {"parent": []})
        self.browser.open(self.cluster.link(batch="monday", id="parent"))
        self.browser.wait_for(".agents", "depot-1asleep")
        self.cluster.run("place", "declare-lost", "depot-1", "--force")
        self.browser.wait_for(".result", "went on")
        self.assertEqual(self.browser.texts(".incomplete"), ["Lines may be missing from the launch's output."])

    def test_what_agents_say_is_only_ever_text(self):
        browser = self.browser
        launches = {what + HOSTILE: [what, HOSTILE] for what in ("fail", "wait", "end")}
        self.cluster.launch(JOB, HOSTILE, launches, file="<img src=x>.py")

        def shows(selector, text):
            browser.wait_for(selector, text)
            self.assertEqual(browser.texts("main :is(img, script), [onerror]"), [])

        browser.open(self.cluster.link())
        shows(".progress h2", HOSTILE)
        shows(".failures", f"ValueError {HOSTILE}")
        browser.click(".progress h2 a")
        shows("h1", HOSTILE)
        browser.click(".failures td a")
        shows(".failure", HOSTILE)
        shows(".output", HOSTILE)
        browser.open(self.cluster.link(batch=HOSTILE, id="wait" + HOSTILE))
        shows(".listing", "<script>alert(2)</script>")
        browser.click("[data-frame='0']")
        shows(".variables", "<img src=x onerror=alert(1)>")
        browser.open(self.cluster.link(find="end" + HOSTILE))
        shows(".result", "<img src=x onerror=alert(1)>")

        with self.assertRaisesRegex(RuntimeError, "TrustedHTML"):
            browser.evaluate("document.body.innerHTML = '<b>'")
        browser.errors()

    def test_an_owner_sees_its_own_batches_until_it_is_revoked(self):
        browser = self.browser
        as_ann = ("--token", self.cluster.run("token", "create", "ann"))
        self.cluster.launch(JOB, "secret", {"theirs": ["fail", "private"]})
        self.cluster.launch(JOB, "mine", {"bad": ["fail", "oops"], "slow": ["wait", 0]}, *as_ann)
        browser.open(self.cluster.link(*as_ann))
        browser.wait_for(".failures", "oops")
        browser.wait_for(".waits", "over")
        wait_until(lambda: not browser.texts(".places"), lambda: "the places to go")
        self.assertNotRegex(browser.texts("body")[0], "secret|private|@ann")
        self.assertEqual(browser.texts(".notice"), [])
        self.search("secret theirs")
        browser.wait_for(".results", "Nothing matches")
        self.search("slow")
        browser.wait_for(".line.current", "sleep")
        self.cluster.run("token", "revoke", "ann")
        browser.wait_for(".sign-in .error", "revoked")

    def test_it_says_when_its_node_is_down_and_carries_on_at_another(self):
        browser = self.browser
        browser.open(self.cluster.link())
        browser.wait_for("#freshness", "via n0")
        browser.wait_for(".legend", f"{PLACES} healthy")
        self.cluster.kill("n0")
        browser.wait_for(".notice.bad", "n0 does not answer")
        browser.wait_for("#freshness", "Stale")
        browser.click(".notice button")
        browser.wait_for("#freshness", "via n1")
        browser.wait_for(".notice.warn", "n0")
        browser.wait_for(".nodes", "n0 unreachable")
        browser.wait_for(".grid [data-health=degraded]")
        self.cluster.revive()
        browser.wait_for(".legend", f"{PLACES} healthy")
        browser.wait_for("#freshness", "Live")

    def test_a_hop_in_doubt_leads_from_the_front_page_to_its_line(self):
        browser = self.browser
        places = self.cluster.status()["places"]
        spared = {"n0", *places[0]["replicas"]}
        victim = next(place for place in places if len(set(place["replicas"]) - spared) == 2)
        towards = victim["name"]
        self.cluster.launch(TRAVELLER, "monday", {f"a{n}": [towards] for n in range(8)})
        browser.open(self.cluster.link(by="agents", place="depot-0"))
        browser.wait_for(".place-details", "Agents8")
        for node in set(victim["replicas"]) - spared:
            self.cluster.kill(node)
        self.cluster.put("depot-0", "leave", True)

        browser.wait_for(f".grid [data-place={towards}][data-health=unavailable]")
        browser.wait_for("#freshness", "Partial")
        browser.wait_for(".waits tbody tr:first-child", f"in doubt towards {towards}")
        browser.click(".waits td a")
        browser.wait_for(".wait", f"in doubt towards {towards}")
        browser.wait_for(".line.current", "travel(depot)")

    def test_polls_never_overlap_and_a_hidden_tab_makes_none(self):
        browser = self.browser

        def polls():
            return [each for each in self.requests() if "/v1/overview" in each["name"]]

        browser.open(self.cluster.link())
        wait_until(lambda: len(polls()) >= 2, lambda: "two polls")
        browser.evaluate("Object.defineProperty(document, 'hidden', {value: true, configurable: true}) && 0")
        # It goes stale only by having missed polls.
        browser.wait_for("#freshness", "Stale")
        seen = polls()
        for one, following in zip(seen, seen[1:]):
            self.assertLess(one["responseEnd"], following["startTime"])
        browser.evaluate("delete document.hidden && document.dispatchEvent(new Event('visibilitychange'))")
        browser.wait_for("#freshness", "Live")
        self.assertGreater(len(polls()), len(seen))
