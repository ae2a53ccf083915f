"""Falls asleep with many kinds of object and frame. sleeper.bin is this, as an earlier binary saved it."""

from waypoint import sleep

FROZEN = {"depots": ("north", "a name too long to fit in a value"), "limit": 2**80}


class Crate:
    def __init__(self, weight):
        self.weight = weight

    def doubled(self):
        return 2 * self.weight


def squares():
    for number in range(9):
        yield number * number


def slow_key(number):
    if number == 2:
        sleep(1)
    return -number


def main():
    text = "é" * 40
    text += "and more"
    data = [None, True, -7, 2**70, 0.1, float("nan"), "short", text, b"\x00\xff", (1, (2,))]
    data += [{"a": [1], 2: 3.5}, {3}, frozenset([4]), range(1, 9, 2), slice(1, 5), FROZEN, int]
    data.append(data)
    cursors = [squares(), iter([1, 2]), iter("ab"), iter({"k": 1, "l": 2}.items()), iter(range(3))]
    cursors += [enumerate("xy"), zip([1, 2], (3, 4)), reversed([5, 6]), map(abs, [-1, -2])]
    for cursor in cursors:
        next(cursor)
    calls = [Crate(21).doubled, lambda: len(text), "abc".upper, dict]
    try:
        raise KeyError("lost")
    except KeyError as error:
        order = sorted([1, 2, 3], key=slow_key)
        caught = repr(error)
    return repr([data, [list(it) for it in cursors], [call() for call in calls], order, caught])
