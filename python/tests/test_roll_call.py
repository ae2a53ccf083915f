"""Whom a client asks about removals, and how long it waits."""

import threading
import time

import pytest
from waypoint.client import removed
from waypoint.client.directory import Node
from waypoint.client.errors import Silent, Unavailable


def test_a_cut_off_region_is_found_early_and_asked_first_afterwards():
    nodes = [Node(f"n{k}", "", "east" if k < 3 else "west") for k in range(300)]
    asked, ended = [], threading.Event()

    def ask(node):
        asked.append(node)
        if node.region != "east":
            ended.wait(60)
            raise Silent("it is cut off")
        return []

    removals = removed.Removals()
    try:
        removals.check(nodes[0], 2, nodes, ask)
        time.sleep(1.5 * removed.LIFETIME_SECONDS)
        # Now regions give no hint.
        nodes[3:] = [Node(it.name, "", it.name) for it in nodes[3:]]
        removals.check(nodes[0], 2, nodes, ask)
    finally:
        ended.set()
    assert asked.count(nodes[0]) == 2


def test_a_lone_node_never_stands_for_two():
    nodes = [Node(f"n{k}", "") for k in range(3)]

    def ask(node):
        if node != nodes[0]:
            raise Silent("it is down")
        return []

    removals = removed.Removals()
    for _ in range(2):
        removals.check(nodes[0], 1, nodes, ask)
        with pytest.raises(Unavailable, match="only n0 answers"):
            removals.check(nodes[0], 2, nodes, ask)
        removals._latest.stands_until -= 3600
