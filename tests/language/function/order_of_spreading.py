# A lone `*items` is iterated after the keywords are evaluated. Among other arguments, before.
def note(value):
    print("evaluated", value)
    return value


def items():
    yield note("item")


def show(*args, **keywords):
    print(args, keywords)


show(*items(), key=note("key"))
show(*items(), **note({"key": 1}))
show(note(0), *items(), key=note("key"))
values = [1]
show(*values, key=values.append(2))
