"""`binascii`, over the natives in binascii.rs."""

_to_base64 = _native("binascii.to_base64")
_from_base64 = _native("binascii.from_base64")
_crc32 = _native("binascii.crc32")
_index = _native("_number_index")


class Error(ValueError):
    pass


class Incomplete(Exception):
    pass


def _ascii(data):
    if not isinstance(data, str):
        return b"" + data
    if not data.isascii():
        raise ValueError("string argument should contain only ASCII characters")
    return data.encode()


def b2a_base64(data, /, *, newline=True):
    return _to_base64(data) + b"\n" if newline else _to_base64(data)


def a2b_base64(data, /, *, strict_mode=False):
    return _from_base64(Error, _ascii(data), bool(strict_mode))


def b2a_hex(data, *args, **keywords):
    return (b"" + data).hex(*args, **keywords).encode()


def a2b_hex(text, /):
    text = _ascii(text)
    if len(text) % 2:
        raise Error("Odd-length string")
    if text.translate(None, b"0123456789abcdefABCDEF"):
        raise Error("Non-hexadecimal digit found")
    return bytes.fromhex(text.decode())


hexlify, unhexlify = b2a_hex, a2b_hex


def crc32(data, value=0, /):
    return _crc32(data, _index(value) & 0xFFFFFFFF)


def crc_hqx(data, crc, /):
    crc = _index(crc) & 0xFFFF
    for byte in b"" + data:
        crc ^= byte << 8
        for _ in range(8):
            crc = (crc << 1 ^ (0x1021 if crc & 0x8000 else 0)) & 0xFFFF
    return crc


def a2b_qp(data, header=False):
    data, pieces, at = _ascii(data), [], 0
    data = data.replace(b"_", b" ") if header else data
    while (mark := data.find(b"=", at)) >= 0:
        pieces.append(data[at:mark])
        pair = data[mark + 1:mark + 3]
        if pair[:1] in b"\r\n":
            at = data.find(b"\n", mark) + 1 or len(data)
        elif len(pair) == 2 and not pair.translate(None, b"0123456789abcdefABCDEF"):
            pieces.append(a2b_hex(pair))
            at = mark + 3
        else:
            pieces.append(b"=")
            at = mark + 1 + pair.startswith(b"=")
    return b"".join(pieces) + data[at:]


# Other modules import these by name, and seldom call them.


def b2a_qp(*args, **keywords):
    _unsupported("quoted-printable encoding and uuencoding")


a2b_uu = b2a_uu = b2a_qp
