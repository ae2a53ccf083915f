"""One of thousands of open generators may be dropped by assigning to the attribute that holds it."""


class Feed:
    def __init__(self):
        self.source = self.rows()

    @staticmethod
    def rows():
        try:
            yield 1
        finally:
            pass


def main():
    many = [Feed() for _ in range(10_000)]
    total = sum([next(each.source) for each in many])
    many[5000].source = None
    return total


# CPython 3.11 gives: 10000
