"""An operator finds the special methods of a subclass of a built-in type, in CPython's order."""

from array import array
from collections import deque
from itertools import islice
from operator import iadd, imul


def derive(base, **results):
    methods = {f"__{name}__": lambda *_, result=result: result() for name, result in results.items()}
    return type("Derived", (base,), methods)


def show(function):
    try:
        result = function()
        print(type(result).__name__, repr(result))
    except TypeError:
        print("TypeError")


Codes, Count, Text = derive(int, iter=lambda: iter([7])), derive(str, index=lambda: 2), derive(str)
Reflecting = derive(deque, radd=lambda: 7, rmul=lambda: 8)

show(lambda: (7 in Codes(), {1: 2}.keys() | Codes(), int.from_bytes(Codes())))
show(lambda: ([0] * Count(), "a".__mul__(Count()), list(islice("abc", Count()))))
show(lambda: (deque() + Reflecting(), iadd(deque(), Reflecting()), imul(array("b"), Reflecting())))
show(lambda: iadd(derive(deque)(), Reflecting([1])))
show(lambda: iadd(derive(bytearray, add=lambda: 7)(), [1]))
show(lambda: imul(derive(deque, mul=lambda: 7)(), 2))
show(lambda: "ab" % deque())
show(lambda: "ab" % derive(deque, getitem=int)())
show(lambda: Text("ab") % [])
show(lambda: Text("a%%") % [])
show(lambda: Text("ab").format())
show(lambda: Text("ab").partition(",")[0])
show(lambda: (2 + 0j in range(3), array("b", [1]) < bytearray(b"a")))
