"""A view in a container prevents a resize, even after very many other views have come and gone in the same step."""


def main():
    data, rows = bytearray(100_000), []
    while len(data) > 1:
        rows.append(memoryview(data)[:1].tolist())
        del data[0]
    held = [memoryview(data)]
    try:
        data.clear()
    except BufferError:
        pass
    return len(data)


# It may be `Unsupported`.
# CPython 3.11 gives: 1
