# PY4. `str()` dropped the subclass that a method returned

**How it showed.** `markupsafe` marks text as safe by its class. A `__str__` that returned such text had it escaped a second time.

**Found by** an independent tester (a model).

**The cause.** `expect_text` took the plain string out of what `__str__`, `__repr__` and `__format__` return.

**The fix.** The object is handed on. CPython also does so wherever it is the whole result: in `ascii`, `format(text, "s")`, `"{}".format(x)` and `"%s" % x`.
The first attempt did the same for `"%s" % (x,)`, and so would have left unescaped what CPython escapes. CPython compiles that form as an f-string, which formats the text once more. `percent.rs` now does that too, only when the text is of a subclass.

**The test.** `tests/language/subclass/text_that_a_method_returns.py`, which crosses 35 uses with 20 values.

**What it cost.** Nothing for plain strings but a look at their kind.
