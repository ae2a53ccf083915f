def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


name = "module"


def by_def():
    name

    def name():
        pass


def by_import():
    name
    import math as name


def by_dead_code():
    return name
    name = 1


def by_annotation():
    name: int
    return name


def by_augmenting():
    name += "!"


attempt(lambda: by_def())
attempt(lambda: by_import())
attempt(lambda: by_dead_code())
attempt(lambda: by_annotation())
attempt(lambda: by_augmenting())
