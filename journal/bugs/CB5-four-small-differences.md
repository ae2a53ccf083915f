# CB5. Four programs differ from CPython with no `Unsupported`

Comparing some 30,000 pairs of an operation and a value with CPython 3.11.7 showed these.

| program | Waypoint | CPython |
|---|---|---|
| `OSError(Code.TIMED_OUT, …)`, with an `IntEnum` of 110 | a plain `OSError`, which `except TimeoutError` misses | `TimeoutError` |
| A log record's `funcName`, or `sys._getframe(1)`, inside a list comprehension | one frame further out | `<listcomp>` |
| `csv.writer` or `json.dumps(default=str)`, with a lazy proxy that has a `__class__` | `TypeError` | its text |
| `first, *rest = it`, if `it.__iter__` rewinds and returns `it` | `rest` lacks the first item | `rest` has all |

**Found by** an independent tester (a model).

**Cause.** Comprehensions are inlined, and the list of differences does not say so. The stand-ins in `csv.py` and `json/json.py` use `isinstance`, which believes `__class__`, where CPython's C looks at the real type. The other two were not traced: only an exact `int` seems to choose the subclass of `OSError`, and the rest seems to be read with no second call of `__iter__`.

**Fix.** Each now gives what CPython gives, at no cost to other programs. `_frames` has an entry for each comprehension, though a traceback still has none. The tests in `tests/language/` are `standard/stand_ins_take_valid_calls.py`, `scope/a_comprehension_has_a_frame.py` and `unpack/rest_of_an_iterator_that_rewinds.py`.

**Test.** `small_differences:errno-in-an-enum` `small_differences:caller-of-a-comprehension` `small_differences:lazy-text-in-csv` `small_differences:starred-rest` in `tests/cases/`. Each has a control without its trigger.
