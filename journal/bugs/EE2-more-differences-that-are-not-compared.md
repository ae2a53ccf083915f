# EE2. `retry --code` misses another logger, the order of attributes, and a printed object

With no flag these were taken, and the agent booked 1250 where both programs book 12.50. Release 0.4 takes them too.

- `getLogger("audit.job")` becomes `getLogger("quiet.job")`, whose parent has another level.
- An instance's attributes change their order, and the program reads `vars(it).values()`.
- A constant changes, and `print` gives it to the program's own `__str__`, which keeps it.

So are a class's assigned `__name__`, and a constant in a format specification that the program's own `__format__` keeps. Those two have no case.

**Found by** an independent tester (a model).

**Cause.** From reading `machine/src/image/migrate/`. `PLACE_OF_A_LOGGER` leaves the name and the parent of every logger out of the comparison. An instance's attributes are paired by name. `only_shown` assumes that `print` runs none of the program's code.

**Test.** `tests/cases/run EE2`.
