def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for spec in (
    "",
    "f",
    ".0f",
    "#.0f",
    "+.2f",
    "010.2f",
    ",.1f",
    "e",
    ".0e",
    ".2E",
    "g",
    ".3g",
    "#g",
    ".0g",
    ".3",
    "12",
    ".1%",
    "_",
    "z.1f",
):
    print(spec, [format(x, spec) for x in (0.0, -0.04, 2.5, 100.0, 1234567.891, 1e-5, 1e16)])
attempt(lambda: format(1.5, "d"))
attempt(lambda: format(1.5, "x"))
attempt(lambda: format(1.5, ".f"))
attempt(lambda: format(0.1, ".25f"))
