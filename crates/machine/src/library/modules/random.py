"""`_random`: the Mersenne Twister. An unseeded generator has no state, and draws from the agent's durable source."""

_seeded = _native("random.seeded")
_draw = _native("random.draw")
_randbytes = _native("waypoint.randbytes")


class Random:
    # The 624 words and the position in them; and whether it has those only because `getstate` needed them.
    __slots__ = ("_state__", "_is_by_chance__")

    def __new__(cls, /, *args, **keywords):
        self = object.__new__(cls)
        object.__setattr__(self, "_state__", None)
        object.__setattr__(self, "_is_by_chance__", False)
        return self

    def __init__(self, seed=None, /):
        Random.seed(self, seed)

    def seed(self, seed=None, /):
        self._is_by_chance__ = False
        if seed is None:
            self._state__ = None
            return
        number = int.__abs__(seed) if isinstance(seed, int) else hash(seed) % 2**64
        self._state__ = _seeded(number.to_bytes((number.bit_length() + 31) // 32 * 4 or 4, "little"))

    def random(self):
        bits = int.from_bytes(_randbytes(8) if self._state__ is None else _draw(self._state__, 2), "little")
        return ((bits & 0xFFFFFFE0) << 21 | bits >> 38) / 9007199254740992

    def getrandbits(self, count, /):
        if (count := range(count).stop) < 0:
            raise ValueError("number of bits must be non-negative")
        words = (count + 31) // 32
        bits = int.from_bytes(_randbytes(4 * words) if self._state__ is None else _draw(self._state__, words), "little")
        if words < 2:
            return bits >> (32 - count)
        # The last word gives its high bits.
        whole = 32 * (words - 1)
        return bits & (1 << whole) - 1 | bits >> (whole + 32 * words - count) << whole

    def getstate(self):
        if self._state__ is None:
            Random.seed(self, int.from_bytes(_randbytes(32)))
            self._is_by_chance__ = True
        return tuple([int.from_bytes(self._state__[at:at + 4], "little") for at in range(0, 2500, 4)])

    def setstate(self, state, /):
        if not isinstance(state, tuple):
            raise TypeError("state vector must be a tuple")
        if len(state) != 625 or not 0 <= range(state[-1]).stop <= 624:
            raise ValueError("state vector is the wrong size" if len(state) != 625 else "invalid state")
        self._is_by_chance__ = False
        self._state__ = bytearray(b"".join([int.to_bytes(word, 8, "little")[:4] for word in state]))


# These keep two agents from drawing the same numbers from their copies of the generator behind `random.random`.


def after_fork():
    shared = getattr(_modules.get("random"), "_inst", None)
    if shared is not None and shared._state__ is not None:
        shared.seed()


def after_departure(positions, empty_loops, may_use):
    """For the caller of an inner agent that has hopped away, and goes on from those positions."""
    shared = getattr(module := _modules.get("random"), "_inst", None)
    if shared is None or shared._state__ is None:
        return
    if shared._is_by_chance__:
        return shared.seed()
    for value, attribute in _native("agent.globals_ahead")(positions, empty_loops):
        method = getattr(module, attribute, None) if value is module and attribute else value
        if _draws_from(shared, method):
            # The traveller takes the next numbers, and nobody knows how many. The caller's still follow from the seed.
            return None if may_use("setstate") else shared.seed(shared.getrandbits(256))


def _draws_from(generator, value):
    try:
        return _class_of(value) is _class_of(generator.seed) and value.__self__ is generator and value != generator.getstate
    except _native("Moved"):
        return False
