# TB8. The Python client could not store a mean of prices that it had read.

**How it showed.** `put` raised `AttributeError` for `statistics.mean` of numbers such as `19.90`.

**Found by** an independent tester (a model).

**Cause.** `statistics` calls the class of its inputs, and such an instance had no `text`.

**Fix.** A float without a spelling is written as any other.

**Test.** `test_a_mean_of_floats_with_digits_is_written_as_any_other` in `python/tests/test_values.py`.

**Cost.** None.
