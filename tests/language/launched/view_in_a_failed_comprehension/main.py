"""A comprehension that an exception has left still holds its iterator, and so the view that it was reading."""


def main():
    data = bytearray(b"ab\0d")
    try:
        [1 / byte for byte in memoryview(data)]
    except ZeroDivisionError:
        try:
            data.clear()
        except BufferError:
            pass
    return len(data)


# It may be `Unsupported`.
# CPython 3.11 gives: 4
