# Y14e. An immutable subclass of `Decimal` or `date` raised its own error

**How it showed.** `Money(Decimal)` had a `__setattr__` that raises. `Money(Decimal(2))` raised that error, and so did hashing such a subclass of `date`, and making one of `time`. A `__getattribute__` that hides private names broke them likewise.

Who found it was not recorded.

**The cause.** These classes are written in Python here, so setting their state called the subclass's `__setattr__`.

**The fix.** When the library reads or sets one of its private slots, whose names are like `_year__`, the machine calls no hook.

**The test.** `tests/language/decimal/immutable_subclasses.py`.

**What it cost.** Nothing. The `__setattr__` of a subclass of `ZoneInfo` or of a decimal `Context` is still called while the object is made, and that of a `BytesIO` when it is closed.
