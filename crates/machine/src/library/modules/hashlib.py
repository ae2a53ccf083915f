"""`hashlib`. A hash's whole state is one short `bytes`: see hashlib.rs."""

from _blake2 import blake2b, blake2s
from _shake import shake_128, shake_256

_advance = _native("hashlib.advance")

# The sizes of a digest and of a block.
_SIZES = {"md5": (16, 64), "sha1": (20, 64), "sha224": (28, 64), "sha256": (32, 64), "sha384": (48, 128), "sha512": (64, 128),
          "sha3_224": (28, 144), "sha3_256": (32, 136), "sha3_384": (48, 104), "sha3_512": (64, 72)}

algorithms_guaranteed = {*_SIZES, "blake2b", "blake2s", "shake_128", "shake_256"}
algorithms_available = set(algorithms_guaranteed)


class HASH:
    __c_slots__ = ("_name", "_state")
    __module__ = "_hashlib"

    def __init__(self, name, state):
        self._name, self._state = name, state

    @property
    def name(self):
        return self._name

    @property
    def digest_size(self):
        return _SIZES[self._name][0]

    @property
    def block_size(self):
        return _SIZES[self._name][1]

    def update(self, data, /):
        self._state = _advance(self._name, self._state, 0 if data is None else data)

    def digest(self):
        return _advance(self._name, self._state, None)

    def hexdigest(self):
        return _advance(self._name, self._state, None).hex()

    def copy(self):
        return HASH(self._name, self._state)

    def __repr__(self):
        return f"<{self._name} _hashlib.HASH object>"


def md5(string=b"", *, usedforsecurity=True):
    return HASH("md5", _advance("md5", None, 0 if string is None else string))


def sha1(string=b"", *, usedforsecurity=True):
    return HASH("sha1", _advance("sha1", None, 0 if string is None else string))


def sha224(string=b"", *, usedforsecurity=True):
    return HASH("sha224", _advance("sha224", None, 0 if string is None else string))


def sha256(string=b"", *, usedforsecurity=True):
    return HASH("sha256", _advance("sha256", None, 0 if string is None else string))


def sha384(string=b"", *, usedforsecurity=True):
    return HASH("sha384", _advance("sha384", None, 0 if string is None else string))


def sha512(string=b"", *, usedforsecurity=True):
    return HASH("sha512", _advance("sha512", None, 0 if string is None else string))


def sha3_224(string=b"", *, usedforsecurity=True):
    return HASH("sha3_224", _advance("sha3_224", None, 0 if string is None else string))


def sha3_256(string=b"", *, usedforsecurity=True):
    return HASH("sha3_256", _advance("sha3_256", None, 0 if string is None else string))


def sha3_384(string=b"", *, usedforsecurity=True):
    return HASH("sha3_384", _advance("sha3_384", None, 0 if string is None else string))


def sha3_512(string=b"", *, usedforsecurity=True):
    return HASH("sha3_512", _advance("sha3_512", None, 0 if string is None else string))


def new(name, data=b"", **kwargs):
    if not isinstance(name, str):
        raise TypeError("name must be a string")
    known = name.lower().replace("sha3-", "sha3_").replace("sha-", "sha")
    if name in ("blake2b", "blake2s"):
        return (blake2b if name == "blake2b" else blake2s)(data, **kwargs)
    if unknown := kwargs.keys() - {"usedforsecurity"}:
        raise TypeError(f"{unknown.pop()!r} is an invalid keyword argument for new()")
    if name in ("shake_128", "shake128", "shake_256", "shake256"):
        return (shake_128 if name.endswith("128") else shake_256)(data)
    if known not in _SIZES:
        if known.startswith(("blake", "sha", "ripemd", "rmd", "sm3", "md", "ssl3", "whirlpool")):
            _unsupported(f"the hash {name!r}")
        raise ValueError(f"unsupported hash type {name}")
    made = HASH(known, None)
    made.update(data)
    return made


def pbkdf2_hmac(hash_name, password, salt, iterations, dklen=None):
    empty, password = new(hash_name), b"" + password
    name, size = empty.name, empty.digest_size
    if name not in _SIZES:
        _unsupported(f"`pbkdf2_hmac` with {name!r}")
    dklen = size if dklen is None else dklen
    if iterations < 1 or dklen < 1:
        raise ValueError("iteration value and key length must be greater than 0.")
    key = (new(name, password).digest() if len(password) > empty.block_size else password).ljust(empty.block_size, b"\0")
    inner, outer = [_advance(name, None, bytes([byte ^ pad for byte in key])) for pad in (0x36, 0x5C)]
    blocks = []
    for number in range(-(-dklen // size)):
        digest, total = b"" + salt + (number + 1).to_bytes(4, "big"), 0
        for _ in range(iterations):
            digest = _advance(name, _advance(name, inner, digest), None)
            digest = _advance(name, _advance(name, outer, digest), None)
            total ^= int.from_bytes(digest, "big")
        blocks.append(total.to_bytes(size, "big"))
    return b"".join(blocks)[:dklen]
