class Abort(BaseException):
    pass


for error in (Abort("stop"), GeneratorExit(), SystemExit(3), KeyboardInterrupt()):
    try:
        try:
            raise error
        except Exception:
            print("too wide")
    except BaseException as caught:
        print(repr(caught))
