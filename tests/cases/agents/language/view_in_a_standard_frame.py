"""`base64` is written in Python in CPython too, so a traceback holds the view that it was given."""

import base64


def main():
    data = bytearray(b"abcde")
    try:
        base64.standard_b64decode(memoryview(data))
    except ValueError:
        try:
            data.clear()
        except BufferError:
            pass
    return len(data)


# CPython 3.11 gives: 5
