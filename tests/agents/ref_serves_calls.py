from waypoint import Moved, here, ref, travel


class Counter:
    def __init__(self):
        self.count = 0

    def add(self, amount=1):
        if amount < 0:
            raise ValueError("negative")
        self.count += amount
        return self.count, here()

    def relocate(self, place):
        travel(place)


def main():
    counter = Counter()
    remote, table = ref(counter), ref({})
    travel("depot-1")
    try:
        counter.count
    except Moved:
        print("moved")
    try:
        remote.add(-1)
    except ValueError as error:
        print(error)
    print(remote.add(amount=2), remote.relocate("depot-2"), remote.add(), here())
    table["k"] = [1]
    table["k"].append("only a copy")
    print(table["k"], "k" in table, len(table), table == table)
