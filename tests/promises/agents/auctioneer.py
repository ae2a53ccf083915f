"""It takes bids until a deadline. Its bidders read the time, work for a while, and send that time."""

from typing import Any

from waypoint import me, now, receive, send, sleep, spawn


def bid(to: Any, delay: float, work: int) -> float:
    sleep(delay)
    time = now()
    for _ in range(work):
        pass
    send(to, time)
    return time


def main(seconds: float, bidders: list[tuple[float, int]]) -> tuple[float, list[float], list[float]]:
    deadline = now() + seconds
    children = [spawn(bid, me(), delay, work) for delay, work in bidders]
    heard = []
    try:
        while True:
            heard.append(receive(timeout=max(0, deadline - now())))
    except TimeoutError:
        return deadline, heard, [child.join() for child in children]
