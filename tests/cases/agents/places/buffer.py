"""Writes 240 MB to a buffer, which is within the default budget."""

import io


def main():
    file = io.BytesIO()
    for _ in range(240):
        file.write(bytes(1_000_000))
    return file.tell()
