"""The fingerprint of a launcher's input, by which another with its first id is not taken for a repeat.

It is the number of launches so far, and the sum of their ids' hashes. docs/api.md has the format.
"""

from array import array
from hashlib import sha256

COUNT_DIGITS = 10


class Fingerprints:
    def __init__(self) -> None:
        # Other threads read the two together.
        self._count_and_sum = 0, 0
        # The sum before each launch and after the last, if there is a namesake to compare with.
        self._sums = array("Q", [0])

    def add(self, id: str, remembers: bool) -> None:
        count, total = self._count_and_sum
        total = (total + int.from_bytes(sha256(id.encode()).digest()[:8])) % (1 << 64)
        self._count_and_sum = count + 1, total
        if remembers:
            self._sums.append(total)

    def count(self) -> int:
        return self._count_and_sum[0]

    def latest(self) -> str:
        return _spell(*self._count_and_sum)

    def length_of_prefix(self, fingerprint: str) -> int | None:
        """How many launches the fingerprint is of, if this input began with the same ids."""
        count = int(fingerprint[:COUNT_DIGITS], 16)
        is_prefix = count < len(self._sums) and _spell(count, self._sums[count]) == fingerprint
        return count if is_prefix else None


def _spell(count: int, total: int) -> str:
    return f"{count:0{COUNT_DIGITS}x}{total:016x}"
