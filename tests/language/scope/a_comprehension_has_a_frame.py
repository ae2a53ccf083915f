import sys


def callers(count):
    return [sys._getframe(2 + depth).f_code.co_name for depth in range(count)]


def variables(depth):
    return sorted(set(sys._getframe(depth).f_locals) - {".0"})


def main(unused=0):
    print([callers(2) for _ in "a"], {key: callers(1) for key in "a"}, {callers(1)[0] for _ in "a"})
    print([{key: callers(3) for key in "a"} for _ in "a"], [it for it in callers(1)])
    print([(variables(1), variables(2)) for it in "a"])


main()
