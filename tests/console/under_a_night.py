#!/usr/bin/env python3
"""Opens the console during a full-speed night of 600 places on 16 nodes, to picture it or to time it.

    cargo build --release
    WAYPOINT_BINARY=target/release/waypoint tests/console/under_a_night.py pictures    # needs pngquant
    WAYPOINT_BINARY=target/release/waypoint tests/console/under_a_night.py times

The pictures in docs/images were taken with the fonts Inter and JetBrains Mono installed.
"""

import subprocess
import sys
import time
from contextlib import contextmanager
from statistics import median

from browser import Browser
from cluster import ROOT, Cluster

NODES, PLACES, AGENTS = 16, 600, 2_000_000
WIDTH, SCALE = 1360, 1.5
SECONDS_BEFORE_KILL, SECONDS_AFTER_KILL = 38, 12
LOADS, WATCH_SECONDS = 5, 30

# A small batch beside the night, so that there is a failure and a wait to show.
AUDIT = """\
from waypoint import receive, travel

def main(depot, sku):
    travel(depot)
    if sku is None:
        return receive()
    return {"bolts": 40}[sku]
"""
AUDITS = {
    "audit-1": ["depot-17", "bolts"],
    "audit-2": ["depot-212", "washers"],
    "audit-3": ["depot-48", "rivets"],
    "audit-4": ["depot-305", None],
    "audit-5": ["depot-9", None],
}

TIME_DRAWN = """
new MutationObserver((_, observer) => {
  if (!document.querySelector(".grid .cell")) return;
  observer.disconnect();
  requestAnimationFrame(() => setTimeout(() => (window.drawnAt = performance.now())));
}).observe(document, { childList: true, subtree: true });
"""


@contextmanager
def night(cluster, browser):
    running = subprocess.Popen(cluster.command("night", "--agents", AGENTS), stderr=subprocess.DEVNULL)
    try:
        browser.open(cluster.link())
        browser.wait_for(".progress", "left")
        yield
    finally:
        running.kill()
        running.wait()


def save(name, png):
    path = ROOT / "docs/images" / name
    path.parent.mkdir(exist_ok=True)
    subprocess.run(["pngquant", "--force", "--nofs", "--output", path, "-"], input=png, check=True)
    print(f"{path}: {path.stat().st_size} bytes")


def pictures(cluster, browser):
    cluster.launch(AUDIT, "audit", AUDITS, file="audit.py")
    browser.screenshot(WIDTH, 900, SCALE)
    time.sleep(SECONDS_BEFORE_KILL)
    # Two nodes of one place, neither of which is the console's.
    replicas = (place["replicas"] for place in reversed(cluster.status()["places"]))
    first, second, _ = next(nodes for nodes in replicas if "n0" not in nodes)
    cluster.kill(first)
    time.sleep(SECONDS_AFTER_KILL)
    height = browser.evaluate("Math.floor(document.querySelector('.batches').offsetTop)")
    save("console.png", browser.screenshot(WIDTH, height, SCALE))

    cluster.kill(second)
    browser.wait_for(".waits tbody tr:first-child", "in doubt towards")
    browser.click(".waits td a")
    browser.wait_for(".line.current")
    save("agent.png", browser.screenshot(WIDTH, None, SCALE))


def times(cluster, browser):
    browser.devtools("Page.addScriptToEvaluateOnNewDocument", source=TIME_DRAWN)
    browser.devtools("Performance.enable")
    link, loads = cluster.link(), []
    for _ in range(LOADS):
        browser.open("about:blank")
        browser.devtools("Network.clearBrowserCache")
        browser.open(link)
        browser.wait_for(".grid .cell")
        time.sleep(1)
        loads.append(browser.evaluate("window.drawnAt"))
    print(f"from an empty cache until all places are drawn: {spread(loads)}")

    def busy_seconds():
        metrics = browser.devtools("Performance.getMetrics")["metrics"]
        return next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")

    before = busy_seconds()
    time.sleep(WATCH_SECONDS)
    print(f"the page's thread is busy {(busy_seconds() - before) / WATCH_SECONDS:.1%} of the time")
    requests = browser.evaluate("performance.getEntriesByType('resource').map((each) => each.toJSON())")
    for route in ("overview", "batches", "stuck"):
        asked = [each for each in requests if f"/v1/{route}?" in each["name"]]
        durations = [each["duration"] for each in asked]
        print(f"/v1/{route}: {spread(durations)}, {asked[-1]['encodedBodySize']} bytes")
    print("meanwhile:", *browser.texts(".plot header"), sep="\n  ")


def spread(ms):
    return f"median {median(ms):.0f} ms, longest {max(ms):.0f} ms of {len(ms)}"


def main():
    jobs = {"pictures": pictures, "times": times}
    if len(sys.argv) != 2 or sys.argv[1] not in jobs:
        sys.exit(__doc__)
    with Cluster(NODES, PLACES) as cluster, Browser() as browser, night(cluster, browser):
        jobs[sys.argv[1]](cluster, browser)


if __name__ == "__main__":
    main()
