"""Damage to files, as a bad disk does it."""

import contextlib
import os


def flip_a_byte(path, rng, within=None):
    """One of its first `within` bytes, or any. A running node may have deleted the file."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        if data := file.read(within):
            offset = rng.randrange(len(data))
            os.pwrite(file.fileno(), bytes([data[offset] ^ 0xFF]), offset)
            os.fsync(file.fileno())
