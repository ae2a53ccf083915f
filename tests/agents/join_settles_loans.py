"""After `join`, the caller has what a plain call would have left it."""

import contextvars
import io
import random
import sys
from decimal import Context, getcontext, localcontext, setcontext

from waypoint import agent, spawn, travel

RATE = contextvars.ContextVar("rate", default=19)


def in_a_loop(count):
    travel("depot-1")
    return [random.randrange(100) for _ in range(count + 0)]


def in_a_branch(count):
    travel("depot-1")
    if count:
        return random.gauss() < 0


def reseeding(seed):
    travel("depot-1")
    if seed:
        random.seed(seed)
        return random.randrange(100)


def variable(undoes):
    token = RATE.set([7])
    travel("depot-1")
    if undoes:
        RATE.reset(token)


def precision(undoes):
    old, getcontext().prec = getcontext().prec, 5
    travel("depot-1")
    if undoes:
        getcontext().prec = old


def precision_beside_a_block(undoes):
    old, getcontext().prec = getcontext().prec, 6
    travel("depot-1")
    with localcontext():
        pass
    if undoes:
        getcontext().prec = old


def context(undoes):
    old = getcontext()
    setcontext(Context(prec=7))
    travel("depot-1")
    if undoes:
        setcontext(old)


def redirected():
    sys.stdout = io.StringIO()
    travel("depot-1")
    return sys.stdout.getvalue()


def main():
    for draw in in_a_loop, in_a_branch, reseeding:
        random.seed(1)
        print([agent(draw, count).join() for count in (0, 2, 0, 1)], random.gauss())
        for counts in (0, 0, 0), (2, 0, 0):
            children = [agent(draw, count) for count in counts]
            print([child.join() for child in children * 2], spawn(lambda: children[0]).join().join(), random.random())
        # Each has a sequence of its own, and so has the caller.
        children = [random.seed(1) or agent(draw, 2) for _ in range(2)]
        random.seed(2)
        print([child.join() for child in children], random.random())
    print([child.join() for child in [agent(reseeding, seed) for seed in (3, 4)]], random.random())
    for change in variable, precision, precision_beside_a_block, context:
        for undoes in True, False:
            agent(change, undoes).join()
            print(change.__name__, RATE.get(), getcontext().prec)
    for change in variable, precision:
        child = agent(change, False)
        RATE.set(19)
        setcontext(Context(prec=7))
        child.join()
        print(RATE.get(), getcontext().prec)
    agent(redirected).join()
    print(type(sys.stdout).__name__, file=sys.__stdout__)
