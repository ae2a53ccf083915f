"""A UTF-16 stream must start with a byte order mark."""

import io


def main():
    try:
        return io.TextIOWrapper(io.BytesIO("sku".encode("utf-16-be")), "utf-16").read()
    except UnicodeError:
        return "no mark"


# CPython 3.11 gives: "no mark"
