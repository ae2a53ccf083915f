def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Bag:
    def __iter__(self):
        yield from "abc"

    def __reversed__(self):
        return iter("custom")


class Everything(Bag):
    def __contains__(self, item):
        return item


class Opaque(Bag):
    __iter__ = None


print("-".join(Bag()), "".join(reversed(Bag())), "b" in Bag(), "z" not in Bag())
print("z" in Everything(), 0 in Everything(), [] not in Everything())
attempt(lambda: list(Opaque()))
