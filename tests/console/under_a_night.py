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

from browser import Browser, wait_until
from cluster import ROOT, Cluster

NODES, PLACES, AGENTS = 16, 600, 2_000_000
WIDTH, HEIGHT, SCALE = 1360, 1130, 1.5
SECONDS_BEFORE_KILL, SECONDS_AFTER_KILL = 45, 12
LOADS, WATCH_SECONDS = 5, 20
DRAIN_SECONDS, IDLE_SECONDS = 6, 20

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
        cluster.launch(AUDIT, "audit", AUDITS, file="audit.py")
        yield running
    finally:
        running.kill()
        running.wait()


def save(name, png):
    path = ROOT / "docs/images" / name
    path.parent.mkdir(exist_ok=True)
    subprocess.run(["pngquant", "--force", "--nofs", "--output", path, "-"], input=png, check=True)
    print(f"{path}: {path.stat().st_size} bytes")


def pictures(cluster, browser, _night):
    browser.resize(WIDTH, HEIGHT, SCALE)
    time.sleep(SECONDS_BEFORE_KILL)
    # Two nodes of one place, neither of which is the console's.
    replicas = (place["replicas"] for place in reversed(cluster.status()["places"]))
    first, second, _ = next(nodes for nodes in replicas if "n0" not in nodes)
    cluster.kill(first)
    time.sleep(SECONDS_AFTER_KILL)
    height = browser.evaluate("Math.floor(document.querySelector('.batches').offsetTop)")
    browser.resize(WIDTH, height, SCALE)
    save("console.png", browser.screenshot())
    browser.resize(WIDTH, HEIGHT, SCALE)

    cluster.kill(second)
    browser.wait_for(".waits tbody tr:first-child", "in doubt towards")
    browser.click(".waits td a")
    browser.wait_for(".line.current")
    save("agent.png", browser.screenshot())


def times(cluster, browser, running):
    browser.devtools("Page.addScriptToEvaluateOnNewDocument", source=TIME_DRAWN)
    browser.resize(WIDTH, HEIGHT)
    loads = [time_load(browser, cluster.link()) for _ in range(LOADS)]
    print(f"from an empty cache until all places are drawn: {spread(loads)}")

    browser.devtools("Performance.enable")
    busy = per_second(lambda: busy_seconds(browser), WATCH_SECONDS)
    print(f"the page's thread is busy {busy:.1%} of the time")
    print("meanwhile:", *browser.texts(".plot header"), sep="\n  ")
    browser.open(cluster.link(batch="audit", id="audit-4"))
    time.sleep(5)
    requests = browser.evaluate("performance.getEntriesByType('resource').map((each) => each.toJSON())")
    for route in ("overview", "batches", "stuck", "agents"):
        asked = [each for each in requests if f"/{route}?" in each["name"]]
        durations = [each["duration"] for each in asked]
        print(f"{route}: {spread(durations)}, {asked[-1]['encodedBodySize']} bytes")

    # A night's own CPU varies by far more than the console takes, so that is measured without one.
    running.kill()
    browser.open(cluster.link())
    time.sleep(DRAIN_SECONDS)
    watched = per_second(cluster.cpu_seconds, IDLE_SECONDS)
    browser.open("about:blank")
    unwatched = per_second(cluster.cpu_seconds, IDLE_SECONDS)
    print(f"all nodes, after the night: {watched:.3f} cores with the page open, {unwatched:.3f} without")


def time_load(browser, link):
    browser.open("about:blank")
    browser.devtools("Network.clearBrowserCache")
    browser.open(link)
    return wait_until(lambda: browser.evaluate("window.drawnAt"), lambda: "the places")


def busy_seconds(browser):
    metrics = browser.devtools("Performance.getMetrics")["metrics"]
    return next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")


def per_second(read, seconds):
    before = read()
    time.sleep(seconds)
    return (read() - before) / seconds


def spread(ms):
    return f"median {median(ms):.0f} ms, longest {max(ms):.0f} ms of {len(ms)}"


def main():
    jobs = {"pictures": pictures, "times": times}
    if len(sys.argv) != 2 or sys.argv[1] not in jobs:
        sys.exit(__doc__)
    with Cluster(NODES, PLACES) as cluster, Browser() as browser, night(cluster, browser) as running:
        jobs[sys.argv[1]](cluster, browser, running)


if __name__ == "__main__":
    main()
