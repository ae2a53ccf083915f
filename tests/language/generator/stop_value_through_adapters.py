# An adapter passes on the `StopIteration` of its source, with its value.
class Ends:
    def __iter__(self):
        return self

    def __next__(self):
        raise StopIteration(42)


def ends(*items):
    yield from items
    return 43


def delegate(iterator):
    print("returned", (yield from iterator))


ADAPTERS = [
    iter,
    enumerate,
    zip,
    lambda source: map(abs, source),
    lambda source: map(max, [1, 2, 3], source),
    lambda source: filter(None, source),
    lambda source: enumerate(filter(bool, source)),
]
for adapt in ADAPTERS:
    for source in Ends, ends:
        try:
            next(adapt(source()))
        except StopIteration as end:
            print(end.args)
    print(next(adapt(ends(0, -2))), list(delegate(adapt(ends(0, -2)))))
