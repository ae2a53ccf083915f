# Y12. `3 * x` and `sum` ignored the reflected methods of a subclass of `float`

**How it showed.** `3 * Euros(0.1)` gave a plain float, although `Euros` defines `__rmul__`.

An independent review of the language reported this bug before the round of fixes.

**Cause.** If the left side had no method of its own, the machine computed on both plain values. CPython's `int.__mul__` would have declined a float.

**Fix.** A number on either side now takes part only if its own method accepts the other side (`slots::declines`). Random programs then showed that CPython tries a
class's `__mul__` and `__rmul__` before it repeats a list in place, and that a subclass of a sequence that defines only the reflected method never lets the right side
try. Both are now the same here. One difference is left: CPython refuses `count *= [1]` if `count` is of a subclass of `int`, and we accept it.

**Test.** `tests/language/subclass/reflected_operator.py`. `tests/oracle/objects.py` makes random programs of this kind, and 300 of them gave CPython's output.

**Cost.** None.
