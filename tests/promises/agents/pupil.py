"""Takes one of the lessons along a route."""

from lessons import LESSONS
from waypoint import here, travel


def main(lesson, route):
    def hop():
        travel(route.pop())
        return here()

    return LESSONS[lesson](hop)
