def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for x in (float("inf"), float("-inf"), float("nan")):
    for spec in ("", "f", "F", "+e", "G", "08.2f", "^7", "%", ","):
        print(format(x, spec), end="|")
    print("%f %5g %E" % (x, x, x))
    attempt(lambda: "%d" % x)
