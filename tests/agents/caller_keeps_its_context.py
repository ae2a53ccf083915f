import contextlib
import contextvars
import io
import threading
import warnings
from decimal import Decimal, getcontext, localcontext

from waypoint import agent, travel

LOCK, DEPOT = threading.Lock(), contextvars.ContextVar("depot", default="none")


@contextlib.contextmanager
def at(depot):
    token = DEPOT.set(depot)
    try:
        yield
    finally:
        DEPOT.reset(token)


def estimate():
    with localcontext(prec=3), at("north"), LOCK, warnings.catch_warnings(), contextlib.redirect_stdout(io.StringIO()) as text:
        warnings.simplefilter("error")
        travel("depot-1")
        print(Decimal(2) / 3, DEPOT.get(), LOCK.locked())
    return text.getvalue(), LOCK.locked()


def main():
    getcontext().prec = 6
    filters = list(warnings.filters)
    child = agent(estimate)
    print(Decimal(2) / 3, LOCK.locked(), warnings.filters == filters)
    print(child.join(), DEPOT.get())
    # One that does not hop is a plain call.
    agent(DEPOT.set, "south")
    print(DEPOT.get())
