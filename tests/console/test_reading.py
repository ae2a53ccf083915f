"""The pages can be read: in any script, on a phone, and after Back."""

import unittest

from browser import ENTER, Browser
from cluster import Cluster
from tls import trusting_browser

JOB = """\
from waypoint import sleep

def main(what):
    names = ['שלום עולם', 'مرحبا', 12, 34]
    sleep(3600 if what == "sleep" else 0)
    raise LookupError("No Price " + "x" * 200)
"""
# The characters of an element's text, from left to right on the screen.
AS_SEEN = """(() => {
  const [texts, seen] = [document.createTreeWalker(document.querySelector(arguments[0]), NodeFilter.SHOW_TEXT), []];
  for (let text; (text = texts.nextNode()); ) {
    for (let at = 0; at < text.length; at++) {
      const range = new Range();
      range.setStart(text, at), range.setEnd(text, at + 1);
      seen.push([range.getBoundingClientRect().x, text.data[at]]);
    }
  }
  return seen.sort((one, other) => one[0] - other[0]).map(([, each]) => each).join('');
})()"""


class ReadingTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(1, 1))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        assert self.browser.errors() == []

    def test_right_to_left_words_move_no_punctuation(self):
        self.cluster.launch(JOB, "monday", {"a": ["sleep"]})
        self.browser.resize(1360, 900)
        self.browser.open(self.cluster.link(batch="monday", id="a"))
        self.browser.wait_for(".variables", "שלום")
        expected = "['{}', '{}', 12, 34]".format("שלום עולם"[::-1], "مرحبا"[::-1])
        for selector in ".variables dl div:last-child dd", ".line[data-line='4']":
            assert expected in self.browser.evaluate(AS_SEEN, selector)

    def test_the_filter_ignores_case_and_outlasts_back(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"a": ["fail"]})
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for(".progress .facts", "Failed1")
        browser.click(".launches input")
        browser.press("no PRICE" + ENTER)
        browser.wait_for(".launches td", "LookupError")
        browser.click(".launches td a")
        browser.wait_for(".failure")
        browser.command("/back")
        browser.wait_for(".launches td", "LookupError")
        assert browser.evaluate("document.querySelector('.launches input').value") == "no PRICE"

    def test_a_phone_shows_the_buttons_of_the_failures_and_advice_has_no_backticks(self):
        browser = self.browser
        self.cluster.launch(JOB, "monday", {"a": ["fail"]}, "--on-failure", "hold")
        browser.resize(360, 740)
        browser.open(self.cluster.link(batch="monday"))
        browser.wait_for("[data-error]")
        assert browser.evaluate("document.querySelector('[data-error]').getBoundingClientRect().right") < 360
        assert browser.evaluate("document.documentElement.scrollWidth") == 360
        browser.click("nav a")
        assert "`" not in browser.wait_for(".waits .advice", "waypoint")
        browser.wait_for(".waits .advice code", "waypoint")


class ReadingOverTlsTest(ReadingTest):
    def setUp(self):
        self.cluster, self.browser = trusting_browser(self, 1, 1)
