def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def chain(cause):
    try:
        try:
            raise KeyError("context")
        except KeyError:
            raise ValueError("outer") from cause
    except ValueError as error:
        return error.__cause__, error.__context__, error.__suppress_context__


attempt(lambda: chain(None))
attempt(lambda: chain(IndexError))
attempt(lambda: chain(IndexError("cause")))
attempt(lambda: chain(5))
fresh = ValueError()
print(fresh.__cause__, fresh.__context__, fresh.__suppress_context__)
