# Y19. `datetime` differed from CPython's

**How it showed.** `date - datetime` gave a number of days, `fromisoformat` refused a space before an offset, `replace(day=None)` was accepted, errors had two arguments,
and a `timedelta` of floats was out by microseconds.

**Cause.** We run CPython's Python version of the module, and programs are written against its C version. The two differ.

**Fix.** The patch now follows the C module in how it parses times, adds up the parts of a `timedelta`, checks fields and timestamps, and prints. `replace` and
subtraction no longer call a subclass's constructor or operators. Week 53 in `strptime` came right with Y20.

**Test.** `tests/oracle/dates.py` makes random programs of this kind, and 150 of them, with 30,000 expressions, gave CPython's output.

**Cost.** None was measured.
