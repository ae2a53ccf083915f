"""`unicodedata`, over the natives in unicodedata.rs."""

category = _native("unicodedata.category")
combining = _native("unicodedata.combining")
normalize = _native("unicodedata.normalize")
_name = _native("unicodedata.name")
_lookup = _native("unicodedata.lookup")

unidata_version = "14.0.0"


def _default(default, problem):
    if len(default) > 1:
        raise TypeError("expected at most 2 arguments")
    if not default:
        raise ValueError(problem)
    return default[0]


def is_normalized(form, text, /):
    return normalize(form, text) == text


def name(character, /, *default):
    return _name(character) or _default(default, "no such name")


# The name of every named sequence starts with one of these, or is that of a Latin letter with accents.
_SEQUENCES = ("ARABIC SEQUENCE", "BENGALI LETTER", "GEORGIAN LETTER", "HIRAGANA LETTER", "KATAKANA LETTER", "KEYCAP", "KHMER",
              "MODIFIER LETTER", "SINHALA CONSONANT", "TAMIL")


def lookup(name, /):
    if not isinstance(name, str):
        raise TypeError("lookup() argument must be str")
    found = _lookup(name)
    if found is not None and "\uac00" <= found <= "\ud7a3" and not name.isupper():
        found = None
    if found is None:
        if (upper := name.upper()).startswith(_SEQUENCES) or upper.startswith("LATIN") and " WITH " in upper:
            _unsupported(f"looking up {name!r}, which may name a sequence of characters,")
        raise KeyError(f"undefined character name '{name}'")
    return found


def decimal(character, /, *default):
    return int(character) if category(character) == "Nd" else _default(default, "not a decimal")


def _in_table(table, character):
    """Only a program that names one of the functions below has the tables."""
    category(character)
    starts, values = table
    code, low, high = ord(character), 0, len(starts)
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if starts[middle] <= code else (low, middle)
    return values[low]


def digit(character, /, *default):
    from _unicode_tables import DIGIT

    text = character if category(character) == "Nd" else _in_table(DIGIT, character)
    return int(text) if text else _default(default, "not a digit")


def numeric(character, /, *default):
    from _unicode_tables import NUMERIC

    text = character if category(character) == "Nd" else _in_table(NUMERIC, character)
    return float(text) if text else _default(default, "not a numeric character")


def east_asian_width(character, /):
    from _unicode_tables import WIDTH

    return _in_table(WIDTH, character)


def bidirectional(character, /):
    from _unicode_tables import BIDIRECTIONAL

    return _in_table(BIDIRECTIONAL, character)


def decomposition(character, /):
    from _unicode_tables import DECOMPOSITION

    return _in_table(DECOMPOSITION, character).replace("_", " ")


def mirrored(character, /):
    from _unicode_tables import MIRRORED

    return int(_in_table(MIRRORED, character))


class _Unicode32:
    """As much of it as the encoding `idna` needs. Our patch to `stringprep` imports the tables."""

    unidata_version = "3.2.0"

    def category(self, character, /):
        return _in_table(_import("_unicode_tables").OLD_CATEGORY, character)

    def bidirectional(self, character, /):
        return _in_table(_import("_unicode_tables").OLD_BIDIRECTIONAL, character)

    def normalize(self, form, text, /):
        # Later versions corrected these five, and the rest of the differences are in characters that they added.
        normal = normalize(form, text)
        if normal != text and any([self.category(it) == "Cn" or it in "\U0002f868\U0002f874\U0002f91f\U0002f95f\U0002f9bf" for it in text]):
            _unsupported("normalizing this text as Unicode 3.2 did")
        return normal

    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)
        _unsupported(f"`unicodedata.ucd_3_2_0.{name}`")


ucd_3_2_0 = _Unicode32()
