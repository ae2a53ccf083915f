"""Agents that spend most of their time in cleanups, so that is where a cancellation finds them. Each repays in its own way."""

from contextlib import ExitStack, suppress

from waypoint import agent, receive, ref, sleep, spawn, travel

from trail import Trail


def repay(trail: Trail, place: str, detour: str) -> int:
    travel(detour)
    sleep(0.1)
    with suppress(TimeoutError):
        receive(0.1)
    travel(place)
    trail.mark("repay")
    return trail.count


def directly(*what) -> int:
    return repay(*what)


def by_inner(*what) -> int:
    return agent(repay, *what).join()


def by_child(*what) -> int:
    return spawn(repay, *what).join()


def by_three(*what) -> int:
    return spawn(lambda: agent(lambda: (travel(what[1]), by_inner(*what))[1]).join()).join()


class Desk:
    def repay(self, *what) -> int:
        return by_child(*what)


def in_finally(detour: str, undo) -> None:
    try:
        travel(detour)
    finally:
        undo()


def in_exit(detour: str, undo) -> None:
    with ExitStack() as stack:
        stack.callback(undo)
        travel(detour)


def in_star(detour: str, undo) -> None:
    with suppress(ExceptionGroup):
        try:
            travel(detour)
            raise OSError
        except* BaseException:
            undo()
            raise


def in_generator(detour: str, undo) -> None:
    def lease():
        try:
            yield
        finally:
            undo()

    held = lease()
    next(held)
    travel(detour)


def tidy(trail: Trail, route: list, number: int) -> None:
    ways = [directly, by_inner, by_child, by_three, ref(Desk()).repay]
    for at, place in enumerate(route):

        def undo(at: int = at) -> None:
            trail.count = ways[(number + at) % len(ways)](trail, route[at], route[at - 1])

        travel(place)
        trail.mark("lend")
        [in_finally, in_exit, in_star, in_generator][(number + at) % 4](route[at - 1], undo)
    receive()


def main(launch: str, routes: list, first: int) -> None:
    for number, route in enumerate(routes[1:], 1):
        spawn(tidy, Trail(launch, str(number)), route, first + 3 * number)
    tidy(Trail(launch, "0"), routes[0], first)
