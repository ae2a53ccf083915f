# Y14. A subclass of `Decimal` changed its value by how it printed

**How it showed.** With a `__str__` that shows two places, `float(Money("1.005"))` was 1.0, and a deep copy lost the third. With its own `__add__`, subtraction raised
`TypeError`. A subclass of `date` that set `_year` corrupted itself.

An independent review of the language reported this bug before the round of fixes.

**Cause.** Classes that CPython writes in C are Python here. Their methods called each other through `self`, and their state was in ordinary attributes.

**Fix.** `Decimal`'s general methods get a plain copy of each operand. The state of `Decimal`, the classes of `datetime`, `StringIO`, `BytesIO`, `deque`, `defaultdict`,
`partial` and `Random` is in slots (Y21), which `vars` does not show, under names such as `_year__`. A program could write such a name, but not by accident. Making a
`Decimal` now makes the current context, and the fast path of `format` leaves a `0` before the width to the general method. The iterators of `itertools` and a few other
classes still keep their state in their `__dict__`.

**Test.** `tests/language/decimal/subclass_*.py`, `default_context.py` and `private_fields.py`, and `tests/language/subclass/private_state.py`. `tests/oracle/dates.py` makes random programs of this
kind, and 150 of them, with 30,000 expressions, gave CPython's output.

**Cost.** Each of `Decimal`'s general methods makes one more call.
