"""The caller of `agent(f)` is not left with the decimal traps and limits that `f` restores after its hop."""

from decimal import FloatOperation, Inexact, Rounded, getcontext, setcontext

from waypoint import agent, travel


def trapping(restores):
    context = getcontext()
    context.traps[Inexact], context.Emax = True, 5
    travel("depot-1")
    if restores:
        context.traps[Inexact], context.Emax = False, 999999


def for_good():
    getcontext().traps[FloatOperation] = True
    travel("depot-1")


def by_a_copy(restores):
    old = getcontext().copy()
    getcontext().Emax = 7
    travel("depot-1")
    if restores:
        setcontext(old)


def show():
    print([getcontext().traps[it] for it in (Inexact, FloatOperation, Rounded)], getcontext().Emax)


def main():
    for arguments in (trapping, True), (by_a_copy, True), (for_good,):
        agent(*arguments).join()
        show()
    getcontext().traps[Rounded] = True
    agent(trapping, True).join()
    show()
    for function in trapping, by_a_copy:
        agent(function, False).join()
        show()
