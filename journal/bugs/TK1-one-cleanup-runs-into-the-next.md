# TK1. `cancel` does not end a loop in which one cleanup runs straight into the one that waits.

**How it showed.** A loop of `try: with suppress(ValueError): int("")` and `finally: sleep(0.1)` ran on after `cancel`. ca691e6b ended it. A bare `try: continue` is missed too. The same tester found no fault or skipped undo in 108 other shapes.

**Found by** an independent tester (a model).

**Cause.** From reading: the compiler's marks of adjacent cleanups merge, so the machine sees no block end between them.

**Fix.** Open. No fix has been tried. An op at the end of every such block would part them, but changes the fuel of most programs.

**Test.** `known_issue_a_loop_in_which_one_cleanup_runs_into_the_next_is_cancelled`, which is expected to fail.

**Cost.** None yet.
