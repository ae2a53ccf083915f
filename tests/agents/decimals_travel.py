from decimal import ROUND_HALF_UP, Decimal, Inexact, getcontext

from waypoint import me, receive, send, spawn, travel

RATE = Decimal("0.19")


def tax_clerk(parent):
    getcontext().rounding = ROUND_HALF_UP
    net = receive()
    send(parent, {net: net * RATE, "third": Decimal(1) / 3})


def main():
    getcontext().prec = 6
    clerk = spawn(tax_clerk, me())
    travel("depot-1")
    send(clerk, Decimal("12.50"))
    print(receive())
    travel("depot-2")
    print(getcontext().rounding, getcontext().flags[Inexact], Decimal(2) / 3)
