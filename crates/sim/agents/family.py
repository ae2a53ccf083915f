"""Nested boundaries, spawned children, joins, and an object that moves with its child."""

from waypoint import AgentFailed, Moved, agent, here, move, spawn, travel

from trail import Trail


def walk(launch, actor, route, bag):
    trail = Trail(launch, actor)
    for place in route:
        travel(place)
        trail.mark("visit")
        bag.append(here())
    return bag


def nest(launch, actor, route, bag):
    inner = agent(walk, launch, actor + ".inner", route[::-1], [])
    walk(launch, actor, route, bag)
    assert inner.join() == route[::-1]
    return bag


def stumble(launch, actor, route, bag):
    walk(launch, actor, route, bag)
    raise KeyError(actor)


BODIES = {"walk": walk, "nest": nest, "stumble": stumble}


def is_tombstone(bag):
    try:
        len(bag)
    except Moved:
        return True
    return False


def main(launch, children, meeting_place):
    trail = Trail(launch, "main")
    handles = []
    for number, (body, is_spawned, is_joined, route) in enumerate(children):
        bag = move([])
        start = spawn if is_spawned else agent
        handle = start(BODIES[body], launch, f"child{number}", route, bag)
        assert is_tombstone(bag)
        trail.mark("parted")
        if is_joined:
            handles.append(handle)
    travel(meeting_place)
    results = []
    for handle in handles:
        try:
            results.append(handle.join())
            assert handle.join() == results[-1]
        except AgentFailed:
            results.append(None)
        trail.mark("joined")
    return results
