"""Adds to its cargo at each stop, or at one place. It returns the cargo's size, or a text of that size."""

from waypoint import randbytes, sleep, travel


def main(route: list[str], size: int, returns_text: bool) -> int | str:
    cargo = []
    sleep(2)
    for depot in route:
        travel(depot)
        cargo.append(randbytes(size // len(route)))
        sleep(0)
    return b"".join(cargo).hex()[:size] if returns_text else sum(map(len, cargo))
