def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for spec in (
    "%d",
    "%5i",
    "%-5d|",
    "%05d",
    "%+d",
    "% d",
    "%.4d",
    "%x",
    "%#X",
    "%#o",
    "%#06x",
    "%f",
    "%.0f",
    "%8.2f",
    "%e",
    "%g",
    "%#g",
    "%-08.1f|",
):
    print(spec, [spec % n for n in (0, 42, -255)])
attempt(lambda: "%d" % 3.9)
attempt(lambda: "%x" % 3.9)
attempt(lambda: "%d" % "1")
attempt(lambda: "%f" % None)
attempt(lambda: "%d" % 10**25)
attempt(lambda: "%*.*f" % (8, 2, 1.0))
attempt(lambda: "%*d|" % (-4, 1))
