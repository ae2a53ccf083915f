"""A view prevents a resize even late in a long parse, at the far end of a long list, and for only one turn."""


def main():
    data, rows, refused = bytearray(100_000), [], 0
    for turn in range(100_000):
        rows.append(memoryview(data)[:1].tolist())
        rows[0] = memoryview(data) if turn == 90_000 else None
        try:
            del data[0]
        except BufferError:
            refused += 1
    return refused


# It may be `Unsupported`.
# CPython 3.11 gives: 1
