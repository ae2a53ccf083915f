def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def guarded():
    while True:
        try:
            yield "ready"
        except ValueError as error:
            yield f"caught {error!r}"
        except KeyError:
            return "over"


g = guarded()
attempt(lambda: next(g))
attempt(lambda: g.throw(ValueError("x")))
attempt(lambda: next(g))
attempt(lambda: g.throw(ValueError))
attempt(lambda: next(g))
attempt(lambda: g.throw(5))
attempt(lambda: g.throw(KeyError))
attempt(lambda: g.throw(IndexError))
attempt(lambda: next(g))
