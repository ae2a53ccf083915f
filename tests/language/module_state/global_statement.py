count = 0
global unused


def bump(by=1):
    global count
    count += by
    return count


def define():
    global made, helper, Made, root, floor
    made = "late"

    def helper():
        return made

    class Made:
        pass

    import math as root
    from math import floor


def forget():
    global made
    del made


def every_binding():
    global index, first, rest, error, found, matched
    for index in range(3):
        pass
    first, *rest = "abc"
    try:
        1 / 0
    except ZeroDivisionError as error:
        print(type(error).__name__)
    print([found := n * n for n in range(4)])
    match [1, 2]:
        case [_, matched]:
            pass


def outer():
    count = "local"

    def middle():
        global count

        def inner():
            return count

        return inner(), [count for _ in range(1)], next(count for _ in range(1))

    return count, middle()


def class_body():
    count = "enclosing"

    class Body:
        global count
        count = 100

        def method(self):
            return count

    return hasattr(Body, "count"), Body().method()


class Private:
    def set(self):
        global __hidden
        __hidden = 7


def shadow():
    global len
    len = lambda _: "shadowed"


def unshadow():
    global len
    del len


def attempt(action):
    try:
        print(action())
    except NameError as problem:
        print(problem)


print(bump(), bump(5), count)
attempt(lambda: made)
define()
print(helper(), helper.__qualname__, Made.__qualname__, root.sqrt(4), floor(2.5))
forget()
attempt(helper)
attempt(forget)
every_binding()
print(index, first, rest, found, matched)
attempt(lambda: error)
print(outer())
print(class_body(), count)
Private().set()
print(_Private__hidden)
print(len("ab"))
shadow()
print(len("ab"))
unshadow()
print(len("ab"))
