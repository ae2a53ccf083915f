"""Short and long steps read the time, and then write or send. The simulator checks the order of their records."""

from typing import Any

from waypoint import me, now, rebind, receive, send, sleep, spawn, travel

from trail import burn

scratch = rebind("scratch")


def stamper(prefix: str, parent: Any, number: int, visits: list[Any]) -> None:
    for place, pause, work, action in visits:
        travel(place)
        if pause:
            sleep(pause)
        time = now()
        burn(work)
        if action == "send":
            send(parent, time)
        elif action == "count":
            scratch.put(f"{prefix}count", scratch.get(f"{prefix}count", 0) + 1)
        else:
            scratch.put(f"{prefix}{number}", time)
    sleep(0)


def main(launch: str, places: list[str], rounds: list[Any]) -> int:
    prefix = f"stampers {launch} "
    children = [spawn(stamper, prefix, me(), *each) for each in enumerate(rounds)]
    messages = sum(visit[3] == "send" for visits in rounds for visit in visits)
    patience = 0.01
    while messages:
        try:
            receive(timeout=patience)
            messages -= 1
        except TimeoutError:
            patience = min(2 * patience, 5)
    for child in children:
        child.join()
    counted = 0
    for place in sorted(set(places)):
        travel(place)
        counted += scratch.get(f"{prefix}count", 0)
        for key, _ in scratch.scan(prefix):
            scratch.delete(key)
    return counted
