"""Some of thousands of open generators may be dropped by deleting a slice of their list."""


def rows():
    try:
        yield 1
    finally:
        pass


def main():
    many = [rows() for _ in range(10_000)]
    total = sum([next(each) for each in many])
    del many[5000:5002]
    return total


# CPython 3.11 gives: 10000
