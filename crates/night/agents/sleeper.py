"""Waits through the whole night, asleep or for a message, and then shows that it is whole."""

from hashlib import sha256

from waypoint import Cancelled, rebind, receive, sleep

YEAR = 365 * 24 * 3600

tallies = rebind("tallies")


def main(seed: str, size: int, listens: bool) -> str:
    cargo = b"".join(sha256(f"{seed}/{part}".encode()).digest() for part in range(size // 32))
    tallies.add("night-sleepers", 1)
    try:
        if listens:
            receive(timeout=YEAR)
        else:
            sleep(YEAR)
    except Cancelled:
        return sha256(cargo).hexdigest()
    return "it woke too soon"
