"""`_blake2`: BLAKE2b and BLAKE2s, as RFC 7693 gives them, without tree hashing."""

_ROOTS = (0x6A09E667F3BCC908, 0xBB67AE8584CAA73B, 0x3C6EF372FE94F82B, 0xA54FF53A5F1D36F1,
          0x510E527FADE682D1, 0x9B05688C2B3E6C1F, 0x1F83D9ABFB41BD6B, 0x5BE0CD19137E2179)
_ORDERS = [[int(digit, 16) for digit in order] for order in """0123456789abcdef ea489fd61c02b753 b8c052fdae367194 7931dcbe265a40f8
    905724afe1bc683d 2c6a0b834d75fe19 c51fed4a0763928b db7ec13950f4862a 6fe9b308c2d714a5 a2847615fb9e3cd0""".split()]
_GROUPS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))


def _words(data: bytes, size: int) -> list:
    return [int.from_bytes(data[at:at + size], "little") for at in range(0, len(data), size)]


def _compress(state: list, block: bytes, count: int, is_last: bool) -> list:
    bits = len(block) // 2
    mask, message = (1 << bits) - 1, _words(block, bits // 8)
    rounds, turns = (12, (32, 24, 16, 63)) if bits == 64 else (10, (16, 12, 8, 7))
    v = state + [root >> (64 - bits) for root in _ROOTS]
    v[12:15] = v[12] ^ count & mask, v[13] ^ count >> bits, v[14] ^ mask * is_last
    for number in range(rounds):
        order = iter(_ORDERS[number % 10])
        for a, b, c, d in _GROUPS:
            for first, second in (turns[:2], turns[2:]):
                v[a] = v[a] + v[b] + message[next(order)] & mask
                mixed = v[d] ^ v[a]
                v[d] = (mixed >> first | mixed << bits - first) & mask
                v[c] = v[c] + v[d] & mask
                mixed = v[b] ^ v[c]
                v[b] = (mixed >> second | mixed << bits - second) & mask
    return [state[at] ^ v[at] ^ v[at + 8] for at in range(8)]


class _Hash:
    def __init__(self, data: bytes = b"", /, *, digest_size: "int | None" = None, key: bytes = b"", salt: bytes = b"", person: bytes = b"",
                 usedforsecurity: bool = True, **tree: object) -> None:
        if tree:
            _unsupported("BLAKE2 with the parameters of a tree")
        most = self.MAX_DIGEST_SIZE
        self.digest_size = most if digest_size is None else range(digest_size).stop
        if not 1 <= self.digest_size <= most:
            raise ValueError(f"digest_size must be between 1 and {most} bytes")
        salt, person, key = [bytes(memoryview(it)) for it in (salt, person, key)]
        for name, given, limit in (("salt", salt, most // 4), ("person", person, most // 4), ("key", key, most)):
            if len(given) > limit:
                raise ValueError(f"maximum {name} length is {limit} bytes")
        settings = bytes([self.digest_size, len(key), 1, 1]).ljust(most // 2, b"\0") + salt.ljust(most // 4, b"\0") + person.ljust(most // 4, b"\0")
        self._state = [root >> (64 - most) ^ word for root, word in zip(_ROOTS, _words(settings, most // 8))]
        self._waiting, self._count = key and key.ljust(self.block_size, b"\0"), 0
        self.update(data)

    def update(self, data: bytes, /) -> None:
        if isinstance(data, str):
            raise TypeError("Strings must be encoded before hashing")
        data, size, at = self._waiting + bytes(memoryview(data)), self.block_size, 0
        # The last block is treated differently, so a full one waits too.
        while len(data) - at > size:
            self._count += size
            self._state = _compress(self._state, data[at:at + size], self._count, False)
            at += size
        self._waiting = data[at:]

    def digest(self) -> bytes:
        state = _compress(self._state, self._waiting.ljust(self.block_size, b"\0"), self._count + len(self._waiting), True)
        return b"".join([word.to_bytes(self.block_size // 16, "little") for word in state])[:self.digest_size]

    def hexdigest(self) -> str:
        return self.digest().hex()

    def copy(self) -> "_Hash":
        made = type(self)(digest_size=self.digest_size)
        made._state, made._waiting, made._count = self._state, self._waiting, self._count
        return made


class blake2b(_Hash):
    name, block_size, MAX_DIGEST_SIZE, MAX_KEY_SIZE, PERSON_SIZE, SALT_SIZE = "blake2b", 128, 64, 64, 16, 16


class blake2s(_Hash):
    name, block_size, MAX_DIGEST_SIZE, MAX_KEY_SIZE, PERSON_SIZE, SALT_SIZE = "blake2s", 64, 32, 32, 8, 8
