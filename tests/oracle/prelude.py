"""The helpers that open every generated program. This file is copied as text, so it stays in the subset."""


class Problem(Exception):
    pass


class Fault(Problem):
    pass


class OutOfCalls(Exception):
    pass


calls_left = [300]
generators = []


def spend():
    # Functions call one another in loops, so without a budget the work would be exponential.
    calls_left[0] -= 1
    if calls_left[0] < 0:
        raise OutOfCalls


def clip(value):
    # Every stored value passes through here, or squaring and doubling in a loop would exhaust memory.
    if isinstance(value, int) and abs(value) > 10**30:
        return value % 10**30
    if isinstance(value, (str, bytes)):
        return value[:24]
    if isinstance(value, tuple):
        return tuple(map(clip, value))
    if isinstance(value, list):
        value[:] = map(clip, value[:6])
    if isinstance(value, dict):
        for key in list(value):
            value[key] = clip(value[key])
    return value


def note(value):
    print("note", repr(value))
    return value


def describe(error):
    # Only the program's own messages are shown: the wording of built-in errors may differ.
    if error is None:
        return "-"
    if isinstance(error, Problem):
        return repr(error)
    return type(error).__name__


def report(error):
    print("caught", describe(error), describe(error.__cause__), describe(error.__context__))


def keep(generator):
    # CPython closes an abandoned generator and Waypoint does not, so none is ever abandoned.
    generators.append(generator)
    return generator


def drive(generator, *actions):
    for action in actions:
        try:
            if action == "close":
                print("closed", generator.close())
            elif isinstance(action, Exception):
                print("threw", generator.throw(action))
            else:
                print("sent", generator.send(action))
        except StopIteration as stop:
            print("returned", stop.value)
        except BaseException as error:
            report(error)


def finish_generators():
    for generator in generators:
        try:
            print("rest", list(generator))
        except BaseException as error:
            report(error)


class Guard:
    def __init__(self, n, swallows):
        self.n = clip(n)
        self.swallows = swallows

    def __enter__(self):
        print("enter", self.n)
        return self.n

    def __exit__(self, kind, error, trace):
        print("exit", self.n, describe(error))
        return self.swallows


class Base:
    def __init__(self, n):
        self.n = clip(n)

    def __repr__(self):
        return f"{type(self).__name__}({self.n})"

    def __contains__(self, item):
        return item == self.n

    def method(self, other):
        return self.n - other

    @property
    def size(self):
        return self.n % 7
