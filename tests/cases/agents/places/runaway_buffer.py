"""Writes to a buffer until the budget stops it."""

import io


def main():
    file = io.BytesIO()
    while True:
        file.write(bytes(1_000_000))
