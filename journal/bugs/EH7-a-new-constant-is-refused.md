# EH7. `retry --code` refuses a correction that adds a `Decimal` constant

A correction changed only code that had not run, and added `FEE = Decimal("1.5")` at the top level. It was refused, since that line "is added to code that may have run". With `FEE = 1.5` it is taken.
A new `ZoneInfo` or `urlparse` constant is refused too. Release 0.4 takes all three.

**Found by** an independent tester (a model).

**Cause.** Not traced. Each call seems to leave something in the library's state, such as a cache or the decimal context, which now counts as a difference.

**Test.** `tests/cases/run EH7`.
