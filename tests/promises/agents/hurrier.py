"""Books with a carrier within each of its deadlines. Returns how each call ended, and when."""

from waypoint import InDoubt, now, resource


def main(name: str, at: str, calls: list[tuple[str, float]]) -> list[tuple[int | str, float]]:
    endings = []
    for index, (carrier, deadline) in enumerate(calls):
        began = now()
        try:
            ending = resource(carrier, at=at).post(f"{name}/{index}", deadline=deadline).json()
        except (InDoubt, TimeoutError) as error:
            ending = type(error).__name__
        endings.append((ending, now() - began))
    return endings
