"""Waits on disk with much data until its place has the row `open`, and may then call a service."""

from waypoint import rebind, sleep, spawn

stock = rebind("scratch")


def until_open():
    while not stock.get("open"):
        sleep(1)


def main(kind):
    manifest = "x" * (4_000_000 if kind == "call" else 16_000_000)
    stock.add("ready", 1)
    spawn(until_open).join()
    stock.add("awake", 1)
    if kind == "call":
        rebind("carrier").get("/rates")
    return len(manifest)
