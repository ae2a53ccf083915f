# Y25p. Seven methods of `BytesIO` were named `method`

**How it showed.** `io.BytesIO().readinto.__name__` was `"method"`. We found it while writing the test for [Y25o](Y25o-views-kept-too-long.md).

**The cause.** Those methods are wrapped so that they do not call a subclass's, and the wrapper kept its own name.

**The fix.** The wrapper takes the method's name and qualified name. It costs nothing.

**The test.** `standard/names_of_bytes_io_methods.py` in `tests/language`.
