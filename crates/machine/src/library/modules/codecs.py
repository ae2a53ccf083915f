"""`_codecs`, over `str.encode` and `bytes.decode`. Our patch to `codecs` makes a `CodecInfo` from these."""

_searchers = []
_HANDLERS = "strict ignore replace xmlcharrefreplace backslashreplace namereplace surrogateescape surrogatepass".split()
_NOT_FOR_TEXT = "bz2 quopri quotedprintable quoted-printable uu".split()
# The modules of CPython's `encodings` that we have. Each ships if the program has its name as a string.
_IN_PYTHON = {"base64": "base64_codec", "base-64": "base64_codec", "hex": "hex_codec", "idna": "idna", "punycode": "punycode",
              "rot13": "rot_13", "rot-13": "rot_13", "zip": "zlib_codec", "zlib": "zlib_codec"}
# Each name, and then its aliases.
_ALIASES = ("utf-8 utf8 u8 utf", "utf-16 utf16 u16", "utf-32 utf32 u32", "utf-16-le utf-16le", "utf-16-be utf-16be", "utf-32-le utf-32le",
            "utf-32-be utf-32be", "ascii us-ascii us 646", "iso8859-1 latin-1 latin1 latin l1 8859 cp819", "iso8859-2 latin2 l2",
            "iso8859-15 latin9 l9", "mac-roman macroman macintosh")
_NAMES = {alias: names.split()[0] for names in _ALIASES for alias in names.split()}

_LACKING = """big5hkscs euc_jis_2004 euc_jisx0213 euc_kr gb18030 hz iso2022_jp iso2022_jp_1 iso2022_jp_2 iso2022_jp_2004 iso2022_jp_3
    iso2022_jp_ext iso2022_kr johab shift_jis_2004 shift_jisx0213 utf_7""".split()
_registered_handlers = {}

register = _searchers.append


def unregister(search_function, /):
    if search_function in _searchers:
        _searchers.remove(search_function)


def lookup(encoding, /):
    name = str.lower(encoding).replace("_", "-").replace(" ", "-")
    if name.removesuffix("-codec") in _NOT_FOR_TEXT:
        _unsupported(f"the codec `{encoding}`")
    if module := _IN_PYTHON.get(name.removesuffix("-codec")):
        return _import(f"encodings.{module}").getregentry()
    for search in _searchers:
        if (found := search(name.replace("-", "_"))) is not None:
            return found
    return _import("codecs")._codec_info(_NAMES.get(name) or _name_of_table(name))


def _name_of_table(name):
    # Packages look these up only for their names. Using one is `Unsupported`.
    if (plain := name.replace("-", "_").replace("iso_2022", "iso2022")) in _LACKING:
        return plain.replace("utf_7", "utf-7")
    try:
        "\U0010ffff".encode(name)
    except UnicodeEncodeError as error:
        if error.encoding not in ("charmap", "latin-1"):
            return error.encoding
    return "cp" * name.isdigit() + name.replace("windows-", "cp").replace("iso-8859", "iso8859")


def encode(obj, encoding="utf-8", errors="strict"):
    return lookup(encoding).encode(obj, errors)[0]


def decode(obj, encoding="utf-8", errors="strict"):
    return lookup(encoding).decode(obj, errors)[0]


def register_error(name, handler, /):
    """A codec that would call the handler is `Unsupported`."""
    if name in _HANDLERS:
        _unsupported("replacing an error handler of a codec")
    _registered_handlers[name] = handler


def _built_in_handler(*_):
    _unsupported("calling an error handler of a codec")


def lookup_error(name, /):
    if name not in _HANDLERS and name not in _registered_handlers:
        raise LookupError(f"unknown error handler name {name!r}")
    return _registered_handlers.get(name, _built_in_handler)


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
    elif not final and (end := _whole_characters(data, encoding)) < len(data):
        # A bad byte just before the cut must not look like another character that is cut off.
        return (data[:end] + b"\0\0").decode(encoding, errors or "strict")[:-2], end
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


def charmap_build(table: str, /) -> dict:
    return {ord(character): byte for byte, character in enumerate(table) if character != "\ufffe"}


def charmap_encode(text: str, errors: "str | None" = None, mapping: "dict | None" = None, /) -> tuple:
    codes = [None if mapping is None else mapping.get(ord(character)) for character in text]
    if not all([type(code) is int for code in codes]):
        _unsupported("`codecs.charmap_encode` of a character that has no byte")
    return bytes(codes), len(text)


def charmap_decode(data: bytes, errors: "str | None" = None, mapping: "str | None" = None, /) -> tuple:
    data = bytes(memoryview(data))
    if type(mapping) is not str or len(mapping) < 256 or "\ufffe" in (text := "".join([mapping[byte] for byte in data])):
        _unsupported("`codecs.charmap_decode` of a byte that has no character")
    return text, len(data)


def _missing(*_):
    _unsupported("this function of `codecs`")


utf_16_decode = utf_32_decode = utf_16_ex_decode = utf_32_ex_decode = utf_7_encode = utf_7_decode = _missing
escape_encode = escape_decode = readbuffer_encode = _missing
unicode_escape_encode = unicode_escape_decode = raw_unicode_escape_encode = raw_unicode_escape_decode = _missing
