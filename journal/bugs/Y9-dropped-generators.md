# Y9. Leaving a loop early never ran the generator's `finally` or `with`

**How it showed.** A generator yielded inside `with localcontext(prec=3)`, its caller did `break`, and all later sums had three digits.

An independent review of the language reported this bug before the round of fixes.

**The cause.** CPython closes a generator when its count of references falls to 0, and the machine counts none.

**The fix.** The compiler lists the yields at which closing would run code, and calls `_drop` where a program usually lets go of an iterator: on leaving a `for`,
after calls such as `next(g())` and `any(...)`, and on returning from a function that read part of a variable. `_drop` closes the generators inside
the iterator that nothing else reaches. A generator that was made for the loop needs no search. For any other the agent's memory is searched, and fuel pays for that.

A generator of the program's own that is dropped in another way is noted by the collector or by the save that sheds it, and the agent fails with `Unsupported` at its end. Failing
earlier would show when garbage is collected.

**The tests.** `tests/language/generator/dropped.py`.

**What it cost.** Leaving a loop early takes four more instructions. The formats of modules and images changed. A program that drops such a generator in an unusual way now fails, even if its cleanup did not matter.

**What is left.** An unusual drop is not reported at a top level, or in an installed package. The steps before the agent's end stand.
