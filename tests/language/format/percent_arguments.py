def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: "%s %r %a" % ("é", "é", "é"))
attempt(lambda: "%5s|%-5s|%.2s" % ("a", None, "xyz"))
attempt(lambda: "%c%c" % (97, "b"))
attempt(lambda: "%s" % [1, 2])
attempt(lambda: "%s" % ((1, 2),))
attempt(lambda: "%s" % (1, 2))
attempt(lambda: "%s %s" % (1,))
attempt(lambda: "x" % 1)
attempt(lambda: "x" % {})
attempt(lambda: "%(a)s %(b)03d%%" % {"a": 1, "b": 2})
attempt(lambda: "%(z)s" % {})
attempt(lambda: "%s" % {"a": 1})
attempt(lambda: "%" % ())
attempt(lambda: "%y" % 1)
attempt(lambda: "%(a)s" % (1,))
