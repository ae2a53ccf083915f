import heapq

REMOVALS = {
    "pop": lambda it: it.pop(),
    "remove": lambda it: it.remove(0),
    "clear": lambda it: it.clear(),
    "del": lambda it: it.__delitem__(0),
    "del of a slice": lambda it: it.__delitem__(slice(None, None, 2)),
    "slice": lambda it: it.__setitem__(slice(None), []),
    "times": lambda it: it.__imul__(0),
    "init": lambda it: it.__init__(),
    "heappop": heapq.heappop,
    "inside another sort": lambda it: [1].sort(key=lambda _: it.pop()),
}


class Rows(list):
    pass


def attempt(name, items, **options):
    try:
        items.sort(**options)
        print(name, "sorted", len(items))
    except ValueError as error:
        print(name, error, len(items))


for name, remove in REMOVALS.items():
    for items in [3, 1], Rows([3, 1]):
        attempt(name, items, key=lambda it: (items.append(0), remove(items), it)[2])
        print(items)


class Meddler:
    def __lt__(self, other):
        items.append(0)
        return items.pop()


items = [Meddler(), Meddler()]
attempt("in a comparison", items)

items = [3, 1]
attempt("nothing to remove", items, key=lambda it: (items.clear(), items.extend([]), items.sort(key=abs), it)[3])
attempt("another list", items, key=lambda it: [it].pop())
