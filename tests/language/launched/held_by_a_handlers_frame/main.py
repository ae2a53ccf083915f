"""A generator stays open while the traceback of a returned exception holds the frame that caught it."""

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
    error = attempt()
    return [len(CLOSED), str(error)]


# CPython 3.11 gives: [0,"1"]
