# Y10f. A lock that an inner agent released by hand after its hop stayed held for its caller

**How it showed.** `agent(f)` called `LOCK.acquire()`, hopped, and released the lock in a `finally` or in its own `__exit__`. The caller found it locked for good.

Who found it was not recorded.

**The cause.** The caller was only taken out of a `with` of the lock itself.

**The fix.** `_thread` lists the locks that are held. The caller releases each that `f` has acquired, if the rest of `f` could release it.

**The test.** `tests/agents/caller_gets_its_locks_back.py`.

**What it cost.** An agent that has used a lock carries that list, which is usually empty. As in Y10c, the lock is released even if `f` turns out never to do so.
