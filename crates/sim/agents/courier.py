"""Goes from stop to stop with a cargo, and says when it began and when it reached each."""

from waypoint import now, randbytes, travel


def main(stops, cargo_bytes):
    cargo = randbytes(cargo_bytes)
    times = [now()]
    for stop in stops:
        travel(stop)
        times.append(now())
    assert len(cargo) == cargo_bytes
    return times
