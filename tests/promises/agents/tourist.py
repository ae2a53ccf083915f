"""Visits its route by two lines in turn, and prints the times around each hop. Then it ends as it is told."""

from waypoint import now, receive, travel


def main(route, ending):
    for index, place in enumerate(route):
        left = now()
        if index % 2:
            travel(place)  # odd
        else:
            travel(place)  # even
        print(left, now())
    if ending == "raise":
        raise KeyError(ending)
    return receive() if ending == "wait" else ending
