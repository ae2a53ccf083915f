# Y10b. What an inner agent had set for good before it hopped was put back for its caller

**How it showed.** `f` called `rate.set(7)` and hopped, and the caller of `agent(f)` read 19. So it was with `setcontext`, with an assignment to `sys.stdout`, and with
`getcontext().prec = 9` if the caller had not used decimals yet. All had worked before the fix of Y10.

Who found it was not recorded.

**The cause.** That fix put back every context variable and both streams, whether or not `f` was going to undo its change.

**The fix.** `agent` now takes back only what the traveller has yet to undo (`_take_back` in `agent/waypoint.py`, and `agent/departure.rs`):

1. It leaves, innermost first, the library's `with` blocks that the traveller was in. It now also finds those inside a `@contextmanager` or an `ExitStack`, where a lock
   used to stay held, and `Context.run`, whose context used to stay entered.
2. It applies each token that the traveller made and still holds, if the program mentions `reset`.
3. It puts back any other variable or stream only if the code that the traveller has yet to run could set it again. That code is the rest of its frames and generators, the closures and
   bound methods that it holds, and every function that those name. A `localcontext` or a redirection that it holds counts too.

**The test.** `tests/agents/caller_keeps_lasting_changes.py`, whose output is CPython's.

**What it cost.** If a variable or a stream has changed, the caller pays fuel for a search of the traveller's data and code.

**What is left.** Whether `f` will undo a change can depend on what it finds at the other place, and the caller goes on before that is known. So rules 2 and 3 are a judgement,
and take a change back if `f` could undo it, even if it then does not. That is [Y10c](Y10c-the-caller-cannot-know.md), among the known issues.
