"""Tours its route, and stays at the last place for so long. It says so when it leaves, even if it is cancelled."""

from waypoint import here, sleep, travel


def main(route, seconds):
    try:
        for place in route:
            travel(place)
        sleep(seconds)
        return here()
    finally:
        print("left")
