"""What an inner agent changes for good before it hops stays changed, and what it is going to undo does not."""

import contextlib
import contextvars
import functools
import io
import sys
import threading
from decimal import Context, getcontext, localcontext, setcontext

from waypoint import agent, travel

RATE, OTHER, LOCK = contextvars.ContextVar("rate", default=19), contextvars.ContextVar("other"), threading.Lock()
INNER = contextvars.Context()


def use_rate(rate):
    RATE.set(rate)


class Reduced:
    def __enter__(self):
        self.token = RATE.set(5)

    def __exit__(self, *_):
        RATE.reset(self.token)


@contextlib.contextmanager
def roughly():
    with LOCK, localcontext(prec=2), contextlib.redirect_stdout(io.StringIO()):
        yield


def in_place():
    getcontext().prec += 2
    travel("depot-1")
    getcontext().prec -= 2


def first_use():
    getcontext().prec = 9
    use_rate(7)
    with localcontext(prec=3), Reduced():
        travel("depot-1")
    OTHER.set(1)


def for_good():
    RATE.set(8)
    setcontext(Context(prec=8))
    try:
        travel("depot-1")
    finally:
        len({1} | set())


def by_token():
    token = RATE.set(1)
    RATE.set(2)
    travel("depot-1")
    RATE.reset(token)


def by_hand():
    rate, context, stream = RATE.get(), getcontext(), sys.stdout
    RATE.set(1)
    setcontext(Context(prec=1))
    sys.stdout = io.StringIO()
    try:
        travel("depot-1")
    finally:
        use_rate(rate)
        setcontext(context)
        sys.stdout = stream


def in_a_generator():
    RATE.set(6)
    with localcontext(prec=4), roughly(), localcontext(prec=1):
        travel("depot-1")


def in_a_stack():
    with contextlib.ExitStack() as stack:
        stack.callback(setcontext, getcontext())
        setcontext(Context(prec=1))
        stack.enter_context(roughly())
        stack.callback(RATE.set, RATE.get())
        RATE.set(1)
        travel("depot-1")


def in_another_context():
    with localcontext(prec=1):
        INNER.run(lambda: (RATE.set(3), travel("depot-1")))


def by_what_it_holds():
    undo, stack, add = functools.partial(RATE.set, RATE.get()), contextlib.ExitStack(), [].append
    RATE.set(1)
    stack.enter_context(localcontext(prec=1))
    stack.enter_context(contextlib.redirect_stdout(io.StringIO()))
    add(travel("depot-1"))
    undo()
    stack.close()


def by_a_stored_setattr():
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, sys, "stdout", sys.stdout)
        stack.callback(setattr, getcontext(), "prec", getcontext().prec)
        sys.stdout, getcontext().prec = io.StringIO(), 1
        travel("depot-1")


def by_a_partial():
    undo = functools.partial(setattr, sys, "stdout", sys.stdout)
    sys.stdout = io.StringIO()
    travel("depot-1")
    undo()


def redirected():
    sys.stdout = io.StringIO()
    undo = functools.partial(setattr, Reduced(), "token", None)
    travel("depot-1")
    undo()


def main():
    for function in (first_use, in_place, for_good, by_token, by_hand, in_a_generator, in_a_stack, in_another_context, by_what_it_holds,
                     by_a_stored_setattr, by_a_partial):
        agent(function).join()
        print(function.__name__, RATE.get(), getcontext().prec, LOCK.locked())
    print(INNER.run(RATE.get))
    agent(redirected).join()
    print(type(sys.stdout).__name__, file=sys.__stdout__)
