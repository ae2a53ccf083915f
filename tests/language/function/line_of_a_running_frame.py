import inspect
import sys


def caller():
    return sys._getframe(1)


def ended():
    return inspect.currentframe()


def line_of(frame):
    return frame.f_lineno


def run():
    own, outer, gone = caller(), inspect.currentframe().f_back, ended()
    print(own.f_lineno)
    for _ in range(2):
        print(line_of(own), [own.f_lineno for _ in "a"])
    print(outer.f_lineno, gone.f_code.co_name)


top = sys._getframe()
run()
print(top.f_lineno)
