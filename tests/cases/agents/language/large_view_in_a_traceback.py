"""A view in a function that an exception has left prevents a resize, however large its buffer is."""


def parse(data):
    view = memoryview(data)
    raise ValueError(len(view))


def main():
    data = bytearray(100_000)
    try:
        parse(data)
    except ValueError:
        try:
            data.clear()
        except BufferError:
            pass
    return len(data)


# CPython 3.11 gives: 100000
