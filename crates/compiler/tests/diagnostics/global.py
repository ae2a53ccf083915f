def parameter(count):
    global count


def too_late():
    print(count)
    global count


def annotated():
    global count
    count: int = 0


def both():
    count = 0

    def inner():
        global count
        nonlocal count
