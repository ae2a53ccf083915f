"""Agents roam, and each visit adds its times to the place's chronicle, which must stay in order."""

from waypoint import now, places, random, rebind, sleep, spawn, travel

from trail import burn

scratch = rebind("scratch")


def chronicler(visits: int) -> None:
    for _ in range(visits):
        travel(places()[int(random() * len(places()))])
        if random() < 0.5:
            sleep(random() / 5)
        first = now()
        if random() < 0.2:
            burn(60_000)
        for _ in range(10 if random() < 0.1 else 0):
            spawn(int)
        scratch.put(f"visit {scratch.add('count', 1):06}", [first, now()])


def main(chroniclers: int, visits: int) -> int:
    for child in [spawn(chronicler, visits) for _ in range(chroniclers)]:
        child.join()
    total = 0
    for place in places():
        travel(place)
        latest = 0
        for key, (first, last) in scratch.scan("visit "):
            assert latest < first <= last, f"{key} read {first} and {last}, after {latest}"
            latest, total = last, total + 1
    return total
