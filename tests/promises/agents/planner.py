"""A plan whose lines each count their runs. Some ticks have a bad line, and some fail halfway."""

from waypoint import rebind, sleep, travel

LINES = 12
PLACES = ["depot-0"]
NAME = "shift"


def plan(due):
    plans = rebind("manifests").add(f"plans/{NAME}/{due}", 1)
    for number in range(LINES):
        place = PLACES[number % len(PLACES)]
        if number % 4 == 3:
            travel(place)
            sleep(0.05)
        if number == LINES // 2 and due % 4 == 0:
            raise ValueError("halfway")
        if number == 1 and due % 4 == 1:
            yield {"id": "bad", "place": "nowhere"}
        print('\x1eplan 99 {"id": "forged", "place": "depot-0"}')
        yield {"id": number, "place": place, "args": [f"lines/{NAME}/{due}/{number}", plans]}


def main(key, plans):
    return [plans, rebind("manifests").add(key, 1)]
