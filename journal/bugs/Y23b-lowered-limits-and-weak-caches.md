# Y23b. A lowered recursion limit was ignored, and a weak cache was `Unsupported`

**How it showed.** After `sys.setrecursionlimit(100)`, a depth of 200 raised nothing. A cache in a `WeakValueDictionary`, which had given the right answers, stopped at the first lookup of an object that nothing else held.
A dead reference went unnoticed after 200 uses.

Who found it was not recorded.

**The cause.** The machine's limit was a constant. Every dead reference was refused, and checks were rationed by their number, not their cost.

**The fix.** A limit below 1,000 now applies to the program's own frames. A lookup in a `WeakValueDictionary` removes an entry that nothing else holds, if the same agent stored it. If another did, the holder may have
stayed behind, so that is still `Unsupported`. Checks of single references stop after 10 million units of work.

**The tests.** `tests/language/standard/lowered_recursion_limit.py`, and rows of the two tests of weak references in `crates/conformance/tests/agents`.

**What it cost.** A program that follows weak references in a loop can spend up to 10 million more units of fuel, once.

**What is left.** [Y23c](Y23c-weak-references-end.md), which has since been fixed.
