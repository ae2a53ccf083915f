"""Headless Chromium, driven through the few WebDriver commands that are needed here.

It needs `chromium` and `chromedriver` on the PATH, and nothing outside Python's own library.
"""

import base64
import json
import os
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import ExitStack

from ports import claim_ports

PATIENCE_SECONDS = 120  # only turns a hang into a failure
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--hide-scrollbars",
]
# The sandbox does not start as root. Nor does it in some containers, whose owners must say so.
# The variable lets the tests run in such a container, so set it only there. It is off because it gives up the browser's
# isolation. No journal entry covers it, and its gain was not measured.
if os.geteuid() == 0 or os.environ.get("WAYPOINT_BROWSER_NO_SANDBOX"):
    FLAGS.append("--no-sandbox")
ENTER, ESCAPE, RIGHT = "\ue007", "\ue00c", "\ue014"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(holds, what):
    """Gives the first true value of `holds()`. `what()` describes a failure."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (value := holds()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what()}")
        time.sleep(0.02)
    return value


def start_driver(owner):
    """Gives its address. It runs until `owner` is closed."""
    # With `--port=0` it takes a port that is free for IPv6, and exits if that one is in use for IPv4.
    port = claim_ports(1, owner)
    driver = subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.PIPE, text=True)
    owner.enter_context(driver)
    owner.callback(driver.terminate)
    said = ""
    for line in driver.stdout:
        if "started successfully" in line:
            return f"http://127.0.0.1:{port}"
        said += line
    raise RuntimeError(f"chromedriver did not start: {said}")


class Browser:
    def __init__(self):
        wanted = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": FLAGS},
            "goog:loggingPrefs": {"browser": "SEVERE"},
        }
        with ExitStack() as resources:
            self.url = start_driver(resources) + "/session"
            self.url += "/" + self.command("", capabilities={"alwaysMatch": wanted})["sessionId"]
            self.resources = resources.pop_all()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.resources:
            self.command("", method="DELETE")

    def command(self, path, method="POST", **body):
        data = json.dumps(body).encode() if method == "POST" else None
        try:
            with DIRECT.open(urllib.request.Request(self.url + path, data, method=method)) as response:
                return json.load(response)["value"]
        except urllib.error.HTTPError as error:
            raise RuntimeError(json.load(error)["value"]["message"]) from None

    def devtools(self, name, **params):
        return self.command("/goog/cdp/execute", cmd=name, params=params)

    def open(self, url):
        self.command("/url", url=url)

    def evaluate(self, expression, *arguments):
        return self.command("/execute/sync", script=f"return {expression}", args=arguments)

    def texts(self, selector):
        script = "[...document.querySelectorAll(arguments[0])].map((each) => each.textContent)"
        return self.evaluate(script, selector)

    def wait_for(self, selector, text=""):
        """Gives the text of the first element that matches, once there is one with `text` in it."""
        return wait_until(
            lambda: [each for each in self.texts(selector) if text in each],
            lambda: f"{selector} with {text!r}, in: {self.texts('body')} {self.errors()}",
        )[0]

    def click(self, selector):
        self.wait_for(selector)
        (element,) = self.command("/element", using="css selector", value=selector).values()
        self.command(f"/element/{element}/click")

    def press(self, keys):
        strokes = [{"type": kind, "value": key} for key in keys for kind in ("keyDown", "keyUp")]
        self.command("/actions", actions=[{"type": "key", "id": "keyboard", "actions": strokes}])

    def errors(self):
        """Exceptions and breaches of the page's policy, since the last call."""
        entries = self.command("/se/log", type="browser")
        return [entry["message"] for entry in entries if entry["source"] != "network"]

    def resize(self, width, height, scale=1):
        size = {"width": width, "height": height, "deviceScaleFactor": scale}
        self.devtools("Emulation.setDeviceMetricsOverride", mobile=False, **size)

    def screenshot(self):
        """A PNG."""
        return base64.b64decode(self.command("/screenshot", method="GET"))
