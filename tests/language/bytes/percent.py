def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: b"%d-%s" % (1, b"x"))
attempt(lambda: b"%5.2f|%-3x|" % (1.5, 255))
attempt(lambda: b"%c%c" % (65, b"B"))
attempt(lambda: b"%r" % "é")
attempt(lambda: b"%s" % "text")
attempt(lambda: b"100%%" % ())
