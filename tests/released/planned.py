"""The program of the saved schedules. A plan for 2 January 2020 stops halfway, at a gate."""

from waypoint import rebind, sleep, travel

stock = rebind("inventory")
GATED_DAY = 1_577_923_200


def plan(due):
    for number in range(10):
        if number == 5 and due == GATED_DAY:
            travel("depot-0")
            stock.add("at the gate", 1)
            while not stock.get("open"):
                sleep(1)
        labels = {"half": str(number // 5)}
        line = {"id": str(number), "place": "depot-1", "args": [number], "labels": labels}
        if due == GATED_DAY or number < 5:
            yield line


def main(number, deadline=None):
    if deadline:
        return rebind("shop").post(f"/{number}", deadline=deadline).text
    travel("depot-2")
    stock.add("planned", 1)
    return number * number
