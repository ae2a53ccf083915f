"""The caller of `agent(f)` is not left with the decimal traps and limits that `f` restores after its hop."""

from decimal import FloatOperation, Inexact, Rounded, getcontext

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


def show():
    print([getcontext().traps[it] for it in (Inexact, FloatOperation, Rounded)], getcontext().Emax)


def main():
    for arguments in (trapping, True), (for_good,):
        child = agent(*arguments)
        show()
        child.join()
        show()
    child = agent(trapping, True)
    getcontext().traps[Rounded] = True
    child.join()
    show()
    agent(trapping, False).join()
    show()
