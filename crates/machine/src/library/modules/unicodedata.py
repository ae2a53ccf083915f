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


def _value(character):
    if category(character) != "Nd":
        _unsupported("the value of a numeric character that is not a decimal digit")
    return int(character)


def digit(character, /, *default):
    return _value(character) if category(character) and character.isdigit() else _default(default, "not a digit")


def numeric(character, /, *default):
    is_numeric = category(character) and character.isnumeric()
    return float(_value(character)) if is_numeric else _default(default, "not a numeric character")


def east_asian_width(character, /):
    if category(character) and not character.isascii():
        _unsupported("the width of a character that is not ASCII")
    return "Na" if character.isprintable() else "N"
