"""Agents that fail until their owner mends a row or raises their fuel. A held step leaves no mark."""

from waypoint import Handle, agent, me, rebind, receive, send, spawn, travel

from trail import Trail, burn

mended = rebind("scratch")


def stumble(trail: Trail, how: str) -> None:
    trail.mark("visit")
    key = f"mended {trail.launch} {trail.actor} {trail.count}"
    if how == "exception" and not mended.get(key):
        raise LookupError(key)
    if how == "fuel":
        burn(60_000)


def walk(launch: str, actor: str, route: list[list[str]], parent: Handle[int]) -> None:
    trail = Trail(launch, actor)
    for place, how in route:
        travel(place)
        stumble(trail, how)
    send(parent, len(route))


def main(launch: str, routes: list[list[list[str]]], hows: list[str]) -> int:
    trail = Trail(launch, "main")
    for number, route in enumerate(routes):
        start = agent if number % 2 else spawn
        start(walk, launch, str(number), route, me())
        stumble(trail, hows[trail.count])
    stops = 0
    for _ in routes:
        stops += receive()
        stumble(trail, hows[trail.count])
    return stops
