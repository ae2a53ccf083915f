def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def run():
    error = "before"
    try:
        raise ValueError("x")
    except ValueError as error:
        kept = error
        read = lambda: error
    print(repr(kept))
    attempt(read)
    return error


attempt(run)
try:
    1 / 0
except Exception as problem:
    pass
attempt(lambda: problem)
