import string

CLOSED = []


def rows():
    try:
        yield from string.digits
    finally:
        CLOSED.append(True)


OPEN = [rows()]
next(OPEN[0])
