"""Agents roam, and each visit adds its times to the place's chronicle, which must stay in order."""

from waypoint import now, places, random, rebind, sleep, spawn, travel

from trail import burn

scratch = rebind("scratch")


def note() -> None:
    scratch.put(f"time {scratch.add('notes', 1):06}", now())


def chronicler(visits: int) -> None:
    for _ in range(visits):
        travel(places()[int(random() * len(places()))])
        if random() < 0.5:
            sleep(random() / 5)
        note()
        if random() < 0.2:
            burn(60_000)
        for _ in range(10 if random() < 0.1 else 0):
            spawn(int)
        note()


def main(chroniclers: int, visits: int) -> int:
    for child in [spawn(chronicler, visits) for _ in range(chroniclers)]:
        child.join()
    notes = 0
    for place in places():
        travel(place)
        times = [time for _, time in scratch.scan("time ")]
        assert times == sorted(set(times)), "a step took effect behind a later one"
        notes += len(times)
    return notes
