def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text, base in [
    ("ff", 16),
    ("0xFF", 16),
    ("0b11", 0),
    ("0o17", 0),
    ("-0x_f", 0),
    ("010", 0),
    ("00", 0),
    ("zZ", 36),
    ("2", 2),
    ("0b1", 16),
    ("1", 1),
    ("1", 37),
    ("0x", 16),
]:
    attempt(lambda: int(text, base))
attempt(lambda: int(10, 10))
attempt(lambda: int("11", base=3))
