# Y10c. What the caller of `agent(f)` should see can depend on what `f` finds after its hop (also Y18c and Y18d)

**How it shows.** The caller gets back a context variable that `f` could have reset and did not (Y10c). It draws the same seeded numbers as an `f` that draws in a branch (Y18c), or other numbers than CPython's after an `f` that drew none (Y18d).

**Why no fix closes these.** Take this program, in which `change`, `decide` and `look` stand for a row of the table below.

```python
def f():
    change()
    travel("depot-1")
    receive()
    decide(resource("inventory").get("flag"))

def main():
    child = agent(f)
    seen = look()
    send(child, None)
    return seen
```

| | `change()` | `decide(flag)` | `look()` | with the flag | without it |
|---|---|---|---|---|---|
| Y10c | `token = rate.set(7)` | `if flag: rate.reset(token)` | `rate.get()` | 19 | 7 |
| Y18c, Y18d | `random.seed(1)` | `if flag: random.random()`, or a loop of `flag` draws | `random.random()` | the second number | the first |

The last two columns are the answers if `f` counts as a plain call, which is the standard by which these are bugs. Now take two runs that differ only in the flag, which another agent writes at `depot-1` after `look` has begun.
Until then the whole cluster is in the same state in both. So `look` can do only one of three things, and does the same in both runs:

1. It gives a value. The right values differ, so one run is wrong.
2. It stops the agent. Today it gives a value, which is right in one of the runs, so a program that works would fail.
3. It waits for `f` to decide. But `f` waits for the message that follows `look`, so a program that finishes today never would. Even without that message, the caller would stand still for as long as `f` travels,
   and `agent` promises that it goes on once the hop has succeeded.

No analysis of `f` helps, since the flag is not in the program. Running the caller on a guess and undoing it does not help either, because its messages and its writes to tables are committed before `f` decides.

**What this does not rule out.** A better guess can be right for more programs, as the fixes of Y10b, Y10e and Y18b were. And a caller that first looks after it has joined `f`, as in `variable-that-might-be-reset` and
`traveller-finds-nothing-to-draw-for`, could be corrected by the join. That has not been built. A result would have to carry module state, against the rule that a result never changes its receiver's,
and moving a `join` would change what the caller computes. `travellers-draw-in-a-branch` starts all its travellers before any join, so it is of the kind above.

**The tests.** Those three cases, which are expected to fail.
