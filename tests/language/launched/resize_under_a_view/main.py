"""A `bytearray` cannot be resized while a view of it exists."""


def main():
    label = bytearray(b"SKU")
    view = memoryview(label)
    try:
        label += b"-1"
    except BufferError:
        pass
    return label.decode()


# CPython 3.11 gives: "SKU"
