from waypoint import go, here, travel


class Stop:
    def __init__(self, place):
        self.place = place

    def __lt__(self, other):
        travel(self.place)
        return self.place < other.place

    def __repr__(self):
        travel(self.place)
        return here()

    def __enter__(self):
        travel(self.place)

    def __exit__(self, *error):
        print("left the block at", here())


def descend(depth):
    if depth == 0:
        return go("depot-3") and here()
    return descend(depth - 1)


def route():
    for place in ["depot-1", "depot-2"]:
        travel(place)
        yield here()


def visit(place):
    travel(place)
    return -int(here()[-1])


def main():
    print(descend(500), list(route()))
    print(sorted(["depot-1", "depot-3", "depot-2"], key=visit))
    print(sorted([Stop("depot-2"), Stop("depot-0"), Stop("depot-1")]))
    with Stop("depot-1"):
        travel("depot-2")
    try:
        try:
            raise ValueError("carried")
        finally:
            travel("depot-0")
            print("finally, once, at", here())
    except ValueError as error:
        travel("depot-3")
        print(error, "to", here())
