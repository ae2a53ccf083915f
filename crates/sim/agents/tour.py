"""Hops in every way that the language allows, with a cargo that must arrive whole."""

from waypoint import Refused, _steady_clock, go, here, now, randbytes, random, sleep, travel

from trail import Trail


def insist(trail, place):
    source = here()
    while not (verdict := go(place)):
        assert (verdict.reason, verdict.place, here()) == ("full", place, source)
        trail.mark("refused")
        sleep(0.2 + random())


def in_generator(trail, place):
    def moving():
        yield here()
        travel(place)
        yield here()

    assert list(moving())[1] == place


def in_finally(trail, place):
    try:
        try:
            raise KeyError(place)
        finally:
            travel(place)
    except KeyError as error:
        assert error.args == (here(),)


def in_sort_key(trail, place):
    def key(number):
        if number == 2:
            travel(place)
        return -number

    assert sorted([1, 2, 3], key=key) == [3, 2, 1]


def after_sleep(trail, place):
    before, steady_before, seconds = now(), _steady_clock(), random() / 2
    sleep(seconds)
    assert _steady_clock() >= steady_before + seconds - 2e-6, "woke early"
    # The hosts' clocks jump, and an agent follows one that has gone back by more than 2 s.
    shortfall = before + seconds - now()
    assert shortfall <= 2e-6 or shortfall > 1.999, "now() has gone back a little"
    travel(place)


def after_wrong_turn(trail, place):
    verdict = go("nowhere")
    assert not verdict and verdict.reason == "unknown" and verdict.permanent
    travel(place)


def knock(trail, closed):
    """The place has capacity 0, so each try must come back, however long it is in doubt."""
    verdict = go(closed)
    assert not verdict and verdict.reason == "full" and not verdict.permanent
    try:
        travel(closed, timeout=0.1)
    except Refused:
        trail.mark("refused")
    assert here() != closed


WAYS = [insist, in_generator, in_finally, in_sort_key, after_sleep, after_wrong_turn]


def main(launch, stops, cargo_bytes, closed):
    trail = Trail(launch, "main")
    piece = randbytes(16)
    cargo = piece * (cargo_bytes // 16)
    trail.mark("start")
    visited = []
    for place, way in stops:
        if closed and way < 15:
            knock(trail, closed)
        WAYS[way % len(WAYS)](trail, place)
        trail.mark("visit")
        visited.append(here())
    assert cargo == piece * (cargo_bytes // 16)
    return visited
