def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in [
    "1",
    " 1.5\t",
    ".5",
    "5.",
    "-1E3",
    "1e+2",
    "1_0.0_1",
    "inf",
    "-Infinity",
    "NaN",
    "1e999",
    "1e-999",
    "",
    ".",
    "1e",
    "e1",
    "1_.0",
    "0x1",
    "1 2",
    "infinit",
]:
    attempt(lambda: float(text))
attempt(lambda: float(None))
attempt(lambda: float())
attempt(lambda: float(b"2.5"))
