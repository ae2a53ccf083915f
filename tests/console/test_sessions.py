"""Who is signed in, and what the browser holds for that."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from browser import ENTER, Browser, wait_until
from cluster import Cluster
from tls import trusting_browser


class SessionTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(3, 2))
        self.browser = self.enterContext(Browser())

    def tearDown(self):
        assert self.browser.errors() == []

    def open_tab(self, url):
        handle = self.browser.command("/window/new", type="tab")["handle"]
        self.browser.command("/window", handle=handle)
        self.browser.open(url)
        return handle

    def signal_n0(self, number):
        os.kill(int((self.cluster.directory / "n0.pid").read_text()), number)

    def test_nobody_is_left_signed_in_at_the_node_from_which_a_session_has_moved(self):
        browser, link = self.browser, self.cluster.link()
        other = self.open_tab(link)
        browser.wait_for("#freshness", "via n0")
        self.open_tab(link.split("#")[0])
        browser.wait_for("#freshness", "via n0")
        browser.wait_for(".legend", "healthy")
        # A node that is only frozen still knows the pass afterwards.
        self.signal_n0(signal.SIGSTOP)
        try:
            browser.click(".notice button")
            browser.wait_for("#freshness", "via n1")
        finally:
            self.signal_n0(signal.SIGCONT)
        browser.click("#sign-out")
        browser.command("/back")
        wait_until(lambda: f":{browser.evaluate('location.port')}/" in link, lambda: "the old node")
        assert "Sign in" in browser.wait_for(".sign-in, .progress")
        browser.command("/window", handle=other)
        browser.wait_for(".sign-in", "moved to n1")

    def test_a_new_tab_joins_the_others_only_if_they_agree(self):
        browser, cluster = self.browser, self.cluster
        cluster.run("token", "create", "ann")
        reader = cluster.run("token", "create", "ann", "--role", "reader", "--label", "finance")
        page = cluster.link().split("#")[0]
        first = self.open_tab(cluster.link("--token", reader))
        browser.wait_for("#who", "ann (reader, finance)")
        self.open_tab(page)
        browser.wait_for("#who", "ann (reader, finance)")
        self.open_tab(cluster.link())
        assert browser.wait_for("#who", "operator") == "Signed in as the operator"
        self.open_tab(page)
        browser.wait_for(".sign-in .link")
        choices = ["Continue as ann (reader, finance)", "Continue as the operator"]
        assert sorted(browser.texts(".sign-in .link")) == choices
        chosen = browser.texts(".sign-in .link")[0]
        browser.click(".sign-in .link")
        browser.wait_for("#who", chosen.removeprefix("Continue as "))
        browser.click("#sign-out")
        browser.command("/window", handle=first)
        browser.wait_for(".sign-in", "signed out")

    def test_a_metrics_token_is_told_why_it_has_no_console(self):
        token = self.cluster.run("token", "create", "--role", "metrics")
        self.browser.open(self.cluster.link().split("#")[0])
        self.browser.wait_for(".sign-in")
        self.browser.press(token + ENTER)
        self.browser.wait_for(".sign-in .error", "may only read the metrics")
        command = self.cluster.command("--token", token, "console")
        assert b"may only read the metrics" in subprocess.run(command, capture_output=True, check=False).stderr


class StoppedPortTest(unittest.TestCase):
    def test_whoever_takes_the_port_gets_nothing_that_works(self):
        cluster, browser = self.enterContext(Cluster(3, 2)), self.enterContext(Browser())
        token = (cluster.directory / "credentials/operator.token").read_text().strip()
        page, heard, connections = cluster.link().split("#")[0], set(), []

        class Listener(BaseHTTPRequestHandler):
            def setup(self):
                connections.append(self.request)
                super().setup()

            def do_GET(self):
                heard.update(self.headers.get("Authorization", "").split()[1:])
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(b"<html>taken")

            do_POST = do_GET

        browser.open(page)
        browser.wait_for(".sign-in")
        browser.press(token + ENTER)
        browser.wait_for("#freshness", "Live")
        cluster.kill("n0")
        browser.wait_for(".notice.bad", "n0 does not answer")
        with ThreadingHTTPServer(("127.0.0.1", urlsplit(page).port), Listener) as listener:
            threading.Thread(target=listener.serve_forever, daemon=True).start()
            wait_until(lambda: heard, lambda: "a request")
            browser.command("/refresh")
            browser.wait_for("body", "taken")
            stored = browser.evaluate("JSON.stringify([{...sessionStorage}, {...localStorage}, name])")
            listener.shutdown()
        # The browser opens spare connections, on which the listener would answer in the node's place.
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        (secret,) = heard
        assert token not in stored and stored.count("pass-") == stored.count(secret) == 1
        cluster.revive()
        browser.command("/refresh")
        browser.wait_for(".sign-in .error", "its session has ended")


class InsecurePageTest(unittest.TestCase):
    def test_it_works_where_the_browser_has_no_locks(self):
        cluster, browser = self.enterContext(Cluster(1, 1)), self.enterContext(Browser())
        browser.devtools("Page.addScriptToEvaluateOnNewDocument", source="delete Navigator.prototype.locks")
        link = cluster.link()
        browser.open(link.split("#")[0])
        browser.wait_for(".sign-in")
        browser.open(link)
        browser.wait_for("#freshness", "Live")
        assert browser.errors() == []


class SessionOverTlsTest(SessionTest):
    def setUp(self):
        self.cluster, self.browser = trusting_browser(self, 3, 2)
