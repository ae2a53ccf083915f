def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class OnlyEnter:
    def __enter__(self):
        print("not called")


class OnlyExit:
    def __exit__(self, *details):
        pass


def use(manager):
    with manager:
        return "entered"


patched = OnlyExit()
patched.__enter__ = lambda: None
attempt(lambda: use(1))
attempt(lambda: use(OnlyEnter()))
attempt(lambda: use(OnlyExit()))
attempt(lambda: use(patched))
