# Y10c. What the caller of `agent(f)` should see can depend on what `f` finds after its hop (also Y18c and Y18d)

**How it shows.** Before it has joined `f`, the caller gets back a context variable that `f` could have reset and did not (Y10c). It draws the same seeded numbers as an `f` that draws in a branch (Y18c), or other numbers than CPython's after an `f` that drew none (Y18d).

Who found it was not recorded.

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

**What can be done later.** Once the caller has joined `f`, the difference is known. [Y18e](Y18e-join-corrects-the-guess.md) then corrects the guess, or stops a caller that has acted on it, and [Y10h](Y10h-failures-and-streams.md) adds failures and streams. These remain:

- If a traveller is never joined, the guess stands, by the argument above. So it does if the traveller is lost with its place, exceeds a budget or meets `Unsupported`, for which a plain call has no answer.
- Decimal arithmetic and printing before the join use the guess. We built a stop at the join, for a wrong precision or rounding under which the caller had newly set the flag `Rounded`.
  It refused the first case below. But it also refused `Decimal("2.675").quantize(Decimal("0.01"))`, which is 2.68 at either precision, and the flag cannot show a sum that is exact only at the guessed one. So it was left out.
- If the rest of `f` uses `localcontext` in a way that [Y10i](Y10i-restored-beside-a-local-context.md) cannot follow, its assignments to a decimal setting are taken to be inside that block. So until the join the caller keeps a setting that `f` does restore by hand.
- While a traveller that looks bound to draw is out, the others get numbers that follow from the seed. If any of them draws, nothing stops, though the first may have drawn nothing.
  A stop there would fail a program that samples each depot's rows, on just those nights when its first depot has none.

**A simpler rule that was tried.** We counted every traveller that *might* draw as bound to, so that each took a sequence of its own. The cases `travellers-draw-and-are-not-joined` and `travellers-shuffle-harmlessly` then passed.
But `tests/agents/travellers_draw_other_numbers.py` failed: callers whose travellers drew nothing silently lost CPython's numbers, which they have always had. That is the table's last row again, with the other column wrong.

**The tests.** The cases `precision-used-before-a-join`, `precision-restored-beside-a-stack`, `travellers-draw-and-are-not-joined` and `only-the-second-traveller-draws`, which are expected to fail.
