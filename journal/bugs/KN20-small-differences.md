# KN20. Six small programs differed from CPython silently

**How it showed.** A generator in a cycle was never closed. Two kinds of set had another order. `FloatOperation` was not set by a lookup. A loop that renamed a dict's keys raised `RuntimeError`. Deep recursion raised nothing.

The manual listed five, and an independent tester (a model) reproduced them.

**The cause.** Each was a choice that the manual listed, but for the dict.

**The fix.**

- Generators and streams in cycles are closed after 700 further calls or containers, or by `gc.collect()` ([560](../decisions/560-closing-dropped-streams.md)).
- The first of a file's equal displays of constants gives its order to the others.
- The keys of a subclass of `dict` are marked as that, in the unused hash of the view's identity, so images keep their format.
- In a program that can read a context's flags, a decimal key that meets an equal float is compared by `Decimal.__eq__`.
- The loop raises `RuntimeError` only if the new keys cannot have filled CPython's table, and is otherwise `Unsupported`.
- `Decimal.normalize` of a zero beyond the exponent's limits now sets `Clamped`.

A recursion limit of 1,000 or more that a program set was ignored too, and now counts. Without one, recursion still goes to about 10,000 frames.
Python leaves that limit open, and the manual of ca691e6b gives this one, so lowering it would break programs that follow the manual.

**The tests.** `recursion_ends_at_the_limit_that_the_program_sets`; `tests/agents/cycles_are_collected.py`; `orders_of_constants_and_views`, `float_keys_set_a_flag` and `normalize_clamps_a_zero` in `tests/language`; and the case `keys-renamed-in-a-loop`.

**What it cost.** In a program that reads the flags, `==` and merging of two tables whose decimal and float keys meet is `Unsupported`.
