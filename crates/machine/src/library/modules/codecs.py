"""`_codecs`, over `str.encode` and `bytes.decode`. Our patch to `codecs` makes a `CodecInfo` from these."""

_searchers = []
_HANDLERS = "strict ignore replace xmlcharrefreplace backslashreplace namereplace surrogateescape surrogatepass".split()
_NOT_FOR_TEXT = "base64 base-64 bz2 hex quopri quotedprintable quoted-printable rot13 rot-13 uu zip zlib".split()
_NAMES = {"utf8": "utf-8", "u8": "utf-8", "utf16": "utf-16", "utf32": "utf-32", "utf-16le": "utf-16-le", "utf-16be": "utf-16-be",
          "us-ascii": "ascii", "latin-1": "iso8859-1", "latin1": "iso8859-1", "iso-8859-1": "iso8859-1", "windows-1252": "cp1252"}

register = _searchers.append


def unregister(search_function, /):
    if search_function in _searchers:
        _searchers.remove(search_function)


def lookup(encoding, /):
    name = str.lower(encoding).replace("_", "-").replace(" ", "-")
    if name.removesuffix("-codec") in _NOT_FOR_TEXT:
        _unsupported(f"the codec `{encoding}`")
    for search in _searchers:
        if (found := search(name.replace("-", "_"))) is not None:
            return found
    "a".encode(encoding)
    return _import("codecs")._codec_info(_NAMES.get(name, name))


def encode(obj, encoding="utf-8", errors="strict"):
    return lookup(encoding).encode(obj, errors)[0]


def decode(obj, encoding="utf-8", errors="strict"):
    return lookup(encoding).decode(obj, errors)[0]


def register_error(*_):
    _unsupported("calling or registering an error handler of a codec")


def lookup_error(name, /):
    if name not in _HANDLERS:
        raise LookupError(f"unknown error handler name {name!r}")
    return register_error


def _encode(encoding, text, errors=None):
    return str.encode(text, encoding, errors or "strict"), len(text)


def _decode(encoding, data, errors=None, final=False):
    """Unless `final`, a character that is cut off at the end is left for the next call."""
    data = memoryview(data).tobytes()
    end = len(data)
    if not final and encoding.startswith("utf-32"):
        end -= end % 4
    elif not final and encoding.startswith("utf-16"):
        end -= end % 2
        end -= 2 * (end > 0 and 0xD8 <= data[end - 1 - encoding.endswith("be")] < 0xDC)
    elif not final and encoding.startswith("utf-8"):
        starts = [at for at in range(max(end - 3, 0), end) if data[at] >= 0xC2]
        try:
            data[starts[-1] if starts else end:].decode()
        except UnicodeDecodeError as error:
            end = starts[-1] if error.reason == "unexpected end of data" else end
    elif not final and encoding.replace("_", "-") == "unicode-escape":
        _unsupported("decoding `unicode-escape` in parts")
    elif not final:
        end = _whole_characters(data, encoding)
    return data[:end].decode(encoding, errors or "strict"), end


def _whole_characters(data, encoding):
    """How many bytes come before a character of several that is cut off at the end."""
    start = 0
    while True:
        try:
            data[start:].decode(encoding)
            return len(data)
        except UnicodeDecodeError as error:
            if error.reason.startswith("incomplete"):
                return start + error.start
            start += error.end


def _bind(function, encoding):
    return staticmethod(lambda *args: function(encoding, *args))


for _name in "ascii latin_1 utf_8 utf_16 utf_16_le utf_16_be utf_32 utf_32_le utf_32_be".split():
    globals()[f"{_name}_encode"] = _bind(_encode, _name.replace("_", "-"))
    globals()[f"{_name}_decode"] = _bind(_decode, _name.replace("_", "-"))


def _missing(*_):
    _unsupported("this function of `codecs`")


utf_16_decode = utf_32_decode = utf_16_ex_decode = utf_32_ex_decode = utf_7_encode = utf_7_decode = _missing
escape_encode = escape_decode = charmap_build = charmap_encode = charmap_decode = readbuffer_encode = _missing
unicode_escape_encode = unicode_escape_decode = raw_unicode_escape_encode = raw_unicode_escape_decode = _missing
