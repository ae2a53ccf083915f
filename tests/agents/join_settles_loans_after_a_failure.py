"""Joining an inner agent that has failed leaves the caller what a plain call that raised would have left it."""

import contextvars
import io
import random
import sys
from decimal import getcontext

from waypoint import AgentFailed, agent, travel

RATE = contextvars.ContextVar("rate", default=19)


def draws_in_a_branch(count):
    travel("depot-1")
    if count:
        random.random()
    raise KeyError(count)


def fails_before_it_draws(count):
    travel("depot-1")
    return 1 / count + random.random()


def fails_before_it_undoes(count):
    token, old, stream = RATE.set(7 + count), getcontext().prec, sys.stdout
    getcontext().prec, sys.stdout = 5 + count, io.StringIO()
    travel("depot-1")
    share = 1 / count
    RATE.reset(token)
    getcontext().prec, sys.stdout = old, stream
    return share


def redirects(undoes):
    old, sys.stderr = sys.stderr, io.StringIO()
    travel("depot-1")
    if undoes:
        sys.stderr = old


def main():
    stdout, stderr = sys.stdout, sys.stderr
    random.seed(1)
    for function in draws_in_a_branch, fails_before_it_draws, fails_before_it_undoes:
        for count in 1, 0:
            try:
                outcome = agent(function, count).join()
            except AgentFailed as error:
                outcome = error
            print(outcome, random.random(), RATE.get(), getcontext().prec, sys.stdout is stdout, file=stdout)
    for undoes in True, False:
        agent(redirects, undoes).join()
        print(sys.stderr is stderr, file=stdout)
    sys.stderr = stderr
    child = agent(redirects, False)
    sys.stderr = stderr
    child.join()
    print(sys.stderr is stderr, file=stdout)
