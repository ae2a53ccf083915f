# TB10. The Python client's dump misread a row after a very deep one.

**How it showed.** The text `"5],["` came as the number 5, and then the dump raised.

**Found by** an independent tester (a model).

**Cause.** A dump guesses where a pair ends, and relies on the parser to refuse a wrong guess. The parser for deep values skipped a quote that was not closed.

**Fix.** It refuses such a quote.

**Test.** `test_a_text_that_is_cut_short_is_refused_after_a_deep_value` in `python/tests/test_values.py`.

**Cost.** None.
