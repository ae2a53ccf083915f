"""A special method can be kept in a slot."""


class Marker:
    __slots__ = ("__hash__",)

    def __init__(self):
        self.__hash__ = lambda: 5

    def __eq__(self, other):
        return True


def main():
    return hash(Marker())


print(main())
