from waypoint import Moved, agent, copy, move, spawn, travel

FROZEN = []


def away(*cargo):
    travel("depot-1")
    return [len(each) for each in cargo]


def attempt(action):
    try:
        print(action())
    except (Moved, TypeError) as error:
        print(type(error).__name__)


def main():
    inside = [1]
    box, unmarked = move([inside]), copy(move([1, 2]))
    append, holder = box.append, [box]
    print(agent(away, box, unmarked).join(), inside, unmarked, holder[0] is box)
    for use in (lambda: len(box), lambda: box[0], lambda: repr(box), lambda: append(1), lambda: not box):
        attempt(use)
    for fixed in (1, "text", (1,), None, FROZEN):
        attempt(lambda: move(fixed))
    parcel = move({"k": 1})
    handle = spawn(away, parcel)
    attempt(lambda: parcel["k"])
    print(handle.join(), agent(lambda held: travel("depot-1") or len(held), holder).join())
