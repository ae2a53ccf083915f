import string

ROWS = [f"{number} {string.ascii_letters * 10}" for number in range(50_000)]
