def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Answer:
    def __init__(self, answer):
        self.answer = answer

    def __enter__(self):
        pass

    def __exit__(self, kind, error, trace):
        print(kind, repr(error), trace is None)
        return self.answer


def run(answer):
    with Answer(None), Answer(answer):
        raise KeyError("k")
    return "suppressed"


attempt(lambda: run(True))
attempt(lambda: run(False))
attempt(lambda: run([0]))
attempt(lambda: run(""))
