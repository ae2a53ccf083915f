"""Overflows a child's mailbox, which fails that child and nobody else."""

from waypoint import AgentFailed, send, sleep, spawn, travel

from trail import Trail


def deaf(place):
    travel(place)
    sleep(1e6)


def main(launch, place, messages):
    trail = Trail(launch, "main")
    child = spawn(deaf, place)
    for number in range(messages):
        send(child, number)
    try:
        child.join()
    except AgentFailed:
        trail.mark("survived")
        return True
