"""`_random`: the Mersenne Twister. An unseeded generator has no state, and draws from the agent's durable source."""

_seeded = _native("random.seeded")
_draw = _native("random.draw")
_randbytes = _native("waypoint.randbytes")


class Random:
    # The 624 words and the position in them; and whether it has those only because `getstate` needed them.
    # The others are for `_State` and `_Offer` below.
    __c_slots__ = ("_state__", "_is_by_chance__", "_seedings__", "_is_derived__", "_offer__")

    def __new__(cls, /, *args, **keywords):
        self = object.__new__(cls)
        object.__setattr__(self, "_state__", None)
        object.__setattr__(self, "_is_by_chance__", False)
        object.__setattr__(self, "_seedings__", 0)
        object.__setattr__(self, "_is_derived__", False)
        object.__setattr__(self, "_offer__", None)
        return self

    def __init__(self, seed=None, /):
        Random.seed(self, seed)

    def seed(self, seed=None, /):
        _start_again(self)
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
        _start_again(self)
        self._state__ = bytearray(b"".join([int.to_bytes(word, 8, "little")[:4] for word in state]))


def _start_again(generator):
    if generator._offer__:
        _notice_draws(generator)
    generator._is_by_chance__, generator._is_derived__, generator._offer__ = False, False, None
    generator._seedings__ += 1


# These keep two agents from drawing the same numbers from their copies of the generator behind `random.random`.
#
# In CPython the caller of `agent(f)` goes on after the numbers that `f` takes. Ours goes on before anybody knows how many
# those are. So it guesses, and `join` corrects the guess if the generator has not been used since, or else checks it.


class _State:
    """A copy of a generator's state. It is derived if it stands in for a sequence that a traveller took."""

    def __init__(self, generator):
        self.words, self.gauss_next = bytes(generator._state__), generator.gauss_next
        self.seedings, self.is_derived = generator._seedings__, generator._is_derived__
        self.digest = hash((self.words, self.gauss_next))

    def restore(self, generator, offer):
        generator._state__, generator.gauss_next = bytearray(self.words), self.gauss_next
        generator._is_derived__, generator._offer__ = self.is_derived, offer


class _Offer:
    """A state that several agents have. Only one of them may draw from it."""

    def __init__(self, state, pause):
        self.digest, self.pause, self.is_taken = state.digest, pause, False


class _Pause:
    """A time in which travellers leave, and their caller does not use its generator."""

    # How many that are expected to draw have yet to be joined. If none of them does, the caller goes back to its origin.
    expected, origin, has_ended_in_a_draw = 0, None, False


def _shared():
    """That generator, if it is seeded."""
    shared = getattr(_modules.get("random"), "_inst", None)
    return None if shared is None or shared._state__ is None else shared


def shared_state():
    return (shared := _shared()) and _State(shared)


def _notice_draws(shared):
    if (offer := shared._offer__) and offer.digest != _State(shared).digest:
        offer.is_taken, offer.pause.has_ended_in_a_draw, shared._offer__ = True, True, None


def after_fork():
    if shared := _shared():
        shared.seed()


def after_departure(positions, empty_loops, may_use):
    """For the caller of an inner agent that has hopped away, and goes on from those positions. Returns a note for `after_join`."""
    if not (shared := _shared()):
        return None
    if shared._is_by_chance__:
        return shared.seed()
    _notice_draws(shared)
    module, state = _modules["random"], _State(shared)
    offer = shared._offer__ = shared._offer__ or _Offer(state, _Pause())
    ahead = _native("agent.globals_ahead")(positions, empty_loops)
    methods = [getattr(module, attribute, None) if value is module and attribute else value for value, attribute in ahead]
    if is_expected := any([_draws_from(shared, method) for method in methods]) and not may_use("setstate"):
        offer.pause.origin = offer.pause.origin or (state, offer)
        offer.pause.expected += 1
        # The traveller takes the sequence with it. The caller's numbers still follow from the seed.
        shared._offer__ = None
        shared.seed(shared.getrandbits(256))
        shared._seedings__, shared._is_derived__ = state.seedings, True
        shared._offer__ = _Offer(_State(shared), offer.pause)
    return offer, state.seedings, is_expected


def after_join(offer, seedings, was_expected, last):
    """For the same caller, once it knows the traveller's last state."""
    if shared := _shared():
        _notice_draws(shared)
    pause = offer.pause
    is_unused = shared and shared._offer__ and shared._offer__.pause is pause
    pause.expected -= was_expected
    if last.digest != offer.digest:
        # A traveller that has seeded the generator again has numbers of its own.
        if last.seedings == seedings:
            if offer.is_taken:
                _unsupported("drawing the same seeded numbers from `random` in an inner agent that has hopped and in another agent")
            offer.is_taken = True
        pause.origin = None
        if is_unused:
            last.restore(shared, _Offer(last, pause))
    elif pause.origin and not pause.expected:
        (state, first), pause.origin = pause.origin, None
        if is_unused:
            state.restore(shared, first)
        elif pause.has_ended_in_a_draw and not state.is_derived:
            _unsupported("drawing from a seeded `random` before joining an inner agent that was expected to draw, and did not,")


def _draws_from(generator, value):
    try:
        return _class_of(value) is _class_of(generator.seed) and value.__self__ is generator and value != generator.getstate
    except _native("Moved"):
        return False
