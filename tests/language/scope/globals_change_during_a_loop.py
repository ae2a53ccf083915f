def attempt(loop):
    try:
        print(loop())
    except RuntimeError as error:
        print(error)
    globals().pop("extra", None)


def adding(view):
    for _ in view(globals()):
        globals()["extra"] = 1


def removing():
    globals()["extra"] = 1
    for _ in globals():
        globals().pop("extra", None)


def before_the_first_round():
    names = iter(globals().items())
    globals()["extra"] = 1
    return next(names)


def assigning():
    global late
    for name, value in globals().items():
        late = "new"
        if name == "late":
            return value


late = "old"
for view in iter, lambda it: it.keys(), lambda it: it.values(), lambda it: it.items():
    attempt(lambda: adding(view))
attempt(removing)
attempt(before_the_first_round)
attempt(assigning)
