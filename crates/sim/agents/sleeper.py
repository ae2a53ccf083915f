"""Waits in one way or another, and says what time it is afterwards."""

from waypoint import now, receive, sleep


def main(how, seconds):
    now()
    if how == "sleep":
        sleep(seconds)
    else:
        try:
            receive(timeout=seconds)
        except TimeoutError:
            pass
    return now()
