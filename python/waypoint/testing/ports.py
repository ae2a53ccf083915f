"""Finds a run of free ports, and keeps other throwaway clusters off it.

That a port is free now is not enough: a node gives its ports up whenever it is killed. So a block
is claimed by binding the *UDP* port with its first number, which is not in the nodes' way, and
which the kernel drops when its owner dies. The `waypoint` command claims the same blocks.
"""

import os
import socket
from contextlib import ExitStack

from waypoint.client import Error

FIRST_PORT = 10_240
BLOCKS = 300
PORTS_PER_BLOCK = 32
PORTS_PER_NODE = 4


def claim_ports(nodes: int, owner: ExitStack) -> int:
    """Returns the first port. The claim lasts until `owner` is closed."""
    blocks = -(-nodes * PORTS_PER_NODE // PORTS_PER_BLOCK)
    starts = BLOCKS + 1 - blocks
    for attempt in range(starts):
        # Processes that start together would otherwise all contend for the same block.
        first = FIRST_PORT + (os.getpid() + attempt) % starts * PORTS_PER_BLOCK
        ports = range(first, first + blocks * PORTS_PER_BLOCK)
        with ExitStack() as claims:
            is_claimed = all(_claim(port, claims) for port in ports[::PORTS_PER_BLOCK])
            if is_claimed and all(map(_is_free, ports)):
                owner.enter_context(claims.pop_all())
                return first
    raise Error(f"there are no free ports for {nodes} nodes")


def _claim(port: int, claims: ExitStack) -> bool:
    try:
        claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
    except OSError:
        return False
    return True


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0
