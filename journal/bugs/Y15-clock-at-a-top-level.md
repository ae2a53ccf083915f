# Y15. A top level could catch the refusal of the clock, and carry on with a fallback

**How it showed.** `try: CUTOFF = date.today()` with `except Exception:` took the fallback in every launch.

An independent review of the language reported this bug before the round of fixes.

**The cause.** The refusal was a plain `RuntimeError`.

**The fix.** Reading the clock, sleeping and drawing random bytes are `Unsupported` at a top level, with advice of their own. The functions that only
Waypoint has, such as `here`, still raise `RuntimeError`, as the reference says.

**The test.** Two rows of `what_would_differ_from_cpython_is_unsupported` in `crates/compiler/tests/build.rs`.

**What it cost.** A module that guards its use of the clock now stops the build. It works if a function imports it.
