"""Overfills the mailbox of a child that waits for its sender, so that neither can go on."""

from waypoint import me, send, sleep, spawn, travel

from trail import Trail


def deaf(parent, place):
    travel(place)
    parent.join()


def main(launch, place, messages):
    stage = "flooding"
    Trail(launch, "main").mark(stage)
    child = spawn(deaf, me(), place)
    for number in range(messages):
        send(child, number)
    sleep(0)
    # Only a cancellation lets it get here.
    child.join()
    return stage
