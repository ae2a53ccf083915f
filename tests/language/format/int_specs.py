def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for spec in (
    "",
    "d",
    "6",
    "<6",
    "^7",
    "*>+8",
    "=+8",
    "06",
    " d",
    ",",
    "_",
    "012,",
    "b",
    "#b",
    "#o",
    "#X",
    "#010x",
    "_b",
    "<06",
    ".1f",
    "e",
    "%",
):
    print(spec, [format(n, spec) for n in (0, 42, -1234567)])
attempt(lambda: format(65, "c"))
attempt(lambda: format(1, ".2d"))
attempt(lambda: format(1, "s"))
attempt(lambda: format(1, ",x"))
attempt(lambda: format(10**25, ","))
attempt(lambda: format(-(2**70), "#_x"))
