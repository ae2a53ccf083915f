"""Many generators stay open while the tracebacks of returned exceptions hold the frames that caught them."""

CLOSED = []


def rows():
    try:
        yield 1
    finally:
        CLOSED.append(True)


def attempt():
    source = rows()
    try:
        raise ValueError(next(source))
    except ValueError as error:
        return error


def main():
    errors = [attempt() for _ in range(100)]
    return [len(CLOSED), len(errors)]


# CPython 3.11 gives: [0,100]
