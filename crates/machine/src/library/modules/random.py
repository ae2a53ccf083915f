"""`_random`: the Mersenne Twister. An unseeded generator has no state, and draws from the agent's durable source."""

_seeded = _native("random.seeded")
_draw = _native("random.draw")
_randbytes = _native("waypoint.randbytes")


class Random:
    # The 624 words and the position in them; and whether it has those only because `getstate` needed them.
    # While it is lent to an inner agent it has no state, and a `_Lent` instead.
    __c_slots__ = ("_state__", "_is_by_chance__", "_lent__")

    def __new__(cls, /, *args, **keywords):
        self = object.__new__(cls)
        object.__setattr__(self, "_state__", None)
        object.__setattr__(self, "_is_by_chance__", False)
        object.__setattr__(self, "_lent__", None)
        return self

    def __init__(self, seed=None, /):
        Random.seed(self, seed)

    def seed(self, seed=None, /):
        _take_over(self)
        if seed is None:
            self._state__ = None
            return
        number = int.__abs__(seed) if isinstance(seed, int) else hash(seed) % 2**64
        self._state__ = _seeded(number.to_bytes((number.bit_length() + 31) // 32 * 4 or 4, "little"))

    def random(self):
        bits = int.from_bytes(_by_chance(self, 8) if self._state__ is None else _draw(self._state__, 2), "little")
        return ((bits & 0xFFFFFFE0) << 21 | bits >> 38) / 9007199254740992

    def getrandbits(self, count, /):
        if (count := range(count).stop) < 0:
            raise ValueError("number of bits must be non-negative")
        words = (count + 31) // 32
        bits = int.from_bytes(_by_chance(self, 4 * words) if self._state__ is None else _draw(self._state__, words), "little")
        if words < 2:
            return bits >> (32 - count)
        # The last word gives its high bits.
        whole = 32 * (words - 1)
        return bits & (1 << whole) - 1 | bits >> (whole + 32 * words - count) << whole

    def getstate(self):
        if self._state__ is None:
            Random.seed(self, int.from_bytes(_by_chance(self, 32)))
            self._is_by_chance__ = True
        return tuple([int.from_bytes(self._state__[at:at + 4], "little") for at in range(0, 2500, 4)])

    def setstate(self, state, /):
        if not isinstance(state, tuple):
            raise TypeError("state vector must be a tuple")
        if len(state) != 625 or not 0 <= range(state[-1]).stop <= 624:
            raise ValueError("state vector is the wrong size" if len(state) != 625 else "invalid state")
        _take_over(self)
        self._state__ = bytearray(b"".join([int.to_bytes(word, 8, "little")[:4] for word in state]))


def _take_over(generator):
    generator._is_by_chance__, generator._lent__ = False, None
    if _era[0] and generator is getattr(_modules.get("random"), "_inst", None):
        _stamps["random"] = _era[0]


def _by_chance(generator, count):
    if generator._lent__:
        _refuse_lent("the seeded generator of `random`")
    return _randbytes(count)


def after_fork():
    shared = getattr(_modules.get("random"), "_inst", None)
    if shared and (shared._state__ or shared._lent__):
        shared.seed()
