# Y23h. A finalizer that was left at the end doubled the memory of `main`'s result

The fix of [Y23g](Y23g-finalizers-in-short-steps-and-at-the-end.md) caused this. A review of that fix found it.

**How it showed.** `main` returned 500,000 small dicts while an installed package had a `weakref.finalize` pending. The launch then failed with `BudgetExceeded`.

**The cause.** So that no finalizer could change the result, it was copied through JSON while the original was alive.

**The fix.** Only the JSON text is kept, and the agent ends with it. The library that holds the text comes from the program's owner, so the machine checks that it is JSON, without building any value.

**The tests.** `a_finalizer_at_the_end_does_not_double_the_memory_of_the_result`, and `only_what_the_writer_could_have_written_passes` for the check.

**What it cost.** The text counts against the budget while the finalizers run, as it does while any result is written. The prelude's natives have changed.
