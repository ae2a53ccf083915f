# Y19. `datetime` differed from CPython's

**How it showed.** `date - datetime` gave a number of days, `fromisoformat` refused a space before an offset, `replace(day=None)` was accepted, errors had two arguments,
and a `timedelta` of floats was out by microseconds.

An independent review of the language reported this bug before the round of fixes.

**Cause.** We run CPython's Python version of the module, and programs are written against its C version. The two differ.

**Fix.** The patch now follows the C module in how it parses times, adds up the parts of a `timedelta`, checks fields and timestamps, and prints. `replace` and
subtraction no longer call a subclass's constructor or operators. Week 53 in `strptime` came right with Y20.

**Test.** `tests/oracle/dates.py` makes random programs of this kind, and 150 of them, with 30,000 expressions, gave CPython's output.

**Cost.** None was measured.

**A gap that was found later.** The Python module still asked a subclass for `toordinal`, `utcoffset`, `replace` and the fields, so a subclass of `date` with its own `toordinal` was 737,424 days out in a subtraction.
Its `str` ignored an overridden `isoformat`, and `!=` followed an overridden `__eq__`. A patch can now list the names that a C class reads without asking (`!`). The test is `tests/language/standard/dates_with_overrides.py`.
