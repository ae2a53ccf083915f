"""BLAKE3, with which nodes hash tokens. Python's library lacks it, and this package needs no other.

It follows the BLAKE3 specification, and is only quick enough for a token or a certificate.
"""

import struct

_IV = (
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19
)  # fmt: skip
_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
_COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
_DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
_CHUNK_START, _CHUNK_END, _PARENT, _ROOT, _KEYED = 1, 2, 4, 8, 16
_BLOCK_BYTES, _CHUNK_BYTES, _ROUNDS = 64, 1024, 7
_WORD = 0xFFFFFFFF


def blake3(data: bytes, key: bytes | None = None) -> bytes:
    """A key has 32 bytes."""
    if key is None:
        return _subtree(data, struct.pack("<8I", *_IV), 0, 0, _ROOT)
    return _subtree(data, key, _KEYED, 0, _ROOT)


def _subtree(data: bytes, key: bytes, mode: int, first_chunk: int, root: int) -> bytes:
    if len(data) > _CHUNK_BYTES:
        chunks = 1 << (((len(data) - 1) // _CHUNK_BYTES).bit_length() - 1)
        left = _subtree(data[: chunks * _CHUNK_BYTES], key, mode, first_chunk, 0)
        right = _subtree(data[chunks * _CHUNK_BYTES :], key, mode, first_chunk + chunks, 0)
        return _compress(key, left + right, 0, mode | _PARENT | root)
    chained = key
    for start in range(0, max(len(data), 1), _BLOCK_BYTES):
        flags = mode | (_CHUNK_START if start == 0 else 0)
        if start + _BLOCK_BYTES >= len(data):
            flags |= _CHUNK_END | root
        chained = _compress(chained, data[start : start + _BLOCK_BYTES], first_chunk, flags)
    return chained


def _compress(chained: bytes, block: bytes, counter: int, flags: int) -> bytes:
    v = [*struct.unpack("<8I", chained), *_IV[:4], counter, 0, len(block), flags]
    words = list(struct.unpack("<16I", block.ljust(_BLOCK_BYTES, b"\0")))
    for _ in range(_ROUNDS):
        for at, (a, b, c, d) in enumerate(_COLUMNS + _DIAGONALS):
            for word, first, second in (words[2 * at], 16, 12), (words[2 * at + 1], 8, 7):
                v[a] = (v[a] + v[b] + word) & _WORD
                v[d] = _rotate(v[d] ^ v[a], first)
                v[c] = (v[c] + v[d]) & _WORD
                v[b] = _rotate(v[b] ^ v[c], second)
        words = [words[at] for at in _PERMUTATION]
    return struct.pack("<8I", *(low ^ high for low, high in zip(v[:8], v[8:])))


def _rotate(word: int, bits: int) -> int:
    return (word >> bits | word << (32 - bits)) & _WORD
