def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Point:
    x = 3


attempt(lambda: "{} {}".format(1, "a"))
attempt(lambda: "{1}{0}{1}".format("a", "b"))
attempt(lambda: "{p.x} {d[k]} {0[1]}".format([4, 5], p=Point(), d={"k": 1}))
attempt(lambda: "{!r:>6}{!s}{!a}".format("a", None, "é"))
attempt(lambda: "{:{}.{}f}".format(3.14159, 8, 2))
attempt(lambda: "{{}} {{{}}}".format(1))
attempt(lambda: "{a}".format_map({"a": 1}))
attempt(lambda: "{0:{fill}^{w}}".format(1, fill="-", w=5))
