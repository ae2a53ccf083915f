"""A view in a function that an exception has left prevents a resize for as long as the exception is being handled."""


def parse(data):
    view = memoryview(data)
    raise ValueError(len(view))


def main():
    data = bytearray(b"abcd")
    try:
        parse(data)
    except ValueError:
        try:
            data.clear()
        except BufferError:
            pass
    return len(data)


# It may be `Unsupported`.
# CPython 3.11 gives: 4
