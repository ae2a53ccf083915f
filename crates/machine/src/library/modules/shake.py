"""`_shake`: SHAKE128 and SHAKE256, as FIPS 202 gives them."""

_MASK = (1 << 64) - 1


def _turned(lane: int, bits: int) -> int:
    return (lane << bits | lane >> 64 - bits) & _MASK


def _permuted(state: bytes) -> bytes:
    lanes, register = [int.from_bytes(state[at:at + 8], "little") for at in range(0, 200, 8)], 1
    for _ in range(24):
        columns = [lanes[x] ^ lanes[x + 5] ^ lanes[x + 10] ^ lanes[x + 15] ^ lanes[x + 20] for x in range(5)]
        changes = [columns[x - 1] ^ _turned(columns[x - 4], 1) for x in range(5)]
        lanes = [lane ^ change for lane, change in zip(lanes, changes * 5)]
        x, y, moving = 1, 0, lanes[1]
        for step in range(1, 25):
            x, y = y, (2 * x + 3 * y) % 5
            moving, lanes[x + 5 * y] = lanes[x + 5 * y], _turned(moving, step * (step + 1) // 2 % 64)
        lanes = [lanes[row + x] ^ ~lanes[row + (x + 1) % 5] & lanes[row + (x + 2) % 5] for row in range(0, 25, 5) for x in range(5)]
        for bit in (0, 1, 3, 7, 15, 31, 63):
            lanes[0] ^= (register & 1) << bit
            register = (register << 1 ^ (register >> 7) * 0x71) & 0xFF
    return b"".join([lane.to_bytes(8, "little") for lane in lanes])


def _absorbed(state: bytes, block: bytes) -> bytes:
    return _permuted((int.from_bytes(state, "little") ^ int.from_bytes(block, "little")).to_bytes(200, "little"))


class HASHXOF:
    __module__ = "_hashlib"
    digest_size = 0

    def __init__(self, name: str, data: bytes) -> None:
        self.name, self.block_size = name, 168 if name == "shake_128" else 136
        self._state, self._waiting = bytes(200), b""
        self.update(data)

    def update(self, data: bytes, /) -> None:
        if isinstance(data, str):
            raise TypeError("Strings must be encoded before hashing")
        data, size = self._waiting + bytes(memoryview(data)), self.block_size
        whole = len(data) - len(data) % size
        for at in range(0, whole, size):
            self._state = _absorbed(self._state, data[at:at + size])
        self._waiting = data[whole:]

    def digest(self, length: int) -> bytes:
        if length < 0:
            _unsupported("a digest of negative length")
        last = bytearray((self._waiting + b"\x1f").ljust(self.block_size, b"\0"))
        last[-1] |= 0x80
        states = [_absorbed(self._state, last)]
        while len(states) * self.block_size < length:
            states.append(_permuted(states[-1]))
        return b"".join([state[:self.block_size] for state in states])[:length]

    def hexdigest(self, length: int) -> str:
        return self.digest(length).hex()

    def copy(self) -> "HASHXOF":
        made = HASHXOF(self.name, self._waiting)
        made._state = self._state
        return made


def shake_128(string: bytes = b"", *, usedforsecurity: bool = True) -> HASHXOF:
    return HASHXOF("shake_128", string)


def shake_256(string: bytes = b"", *, usedforsecurity: bool = True) -> HASHXOF:
    return HASHXOF("shake_256", string)
