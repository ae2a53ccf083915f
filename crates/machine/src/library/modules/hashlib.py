"""SHA-256. A hash's whole state is one `bytes` of at most 103: see hashlib.rs."""

_absorb = _native("hashlib.absorb")
_finish = _native("hashlib.finish")


class HASH:
    __module__ = "_hashlib"

    def __init__(self, state):
        self._state = state

    @property
    def name(self):
        return "sha256"

    @property
    def digest_size(self):
        return 32

    @property
    def block_size(self):
        return 64

    def update(self, data, /):
        self._state = _absorb(self._state, data)

    def digest(self):
        return _finish(self._state)

    def hexdigest(self):
        return _finish(self._state).hex()

    def copy(self):
        return HASH(self._state)

    def __repr__(self):
        return "<sha256 _hashlib.HASH object>"


def sha256(string=b"", *, usedforsecurity=True):
    return HASH(_absorb(None, string))


def new(name, data=b"", *, usedforsecurity=True):
    if not isinstance(name, str):
        raise TypeError("name must be a string")
    if name not in ("sha256", "SHA256"):
        _unsupported(f"the hash {name!r}")
    return sha256(data)
