# 641. Cancelling a loop that waits only in cleanups

## The problem

`Cancelled` is raised in place of a wait outside cleanup ([511](511-cleanup-is-not-interrupted.md)). `while True: try: poll() finally: sleep(60)` has none.
So three wishes contradict each other: that such a loop ends ([TH1](../bugs/TH1-gaps-in-the-rule-for-cleanup.md)), that no cleanup is cut ([US3](../bugs/US3-cancel-interrupts-the-undo.md)),
and that nothing is cut between two waits ([TJ1](../bugs/TJ1-cancelled-in-the-middle-of-a-round.md)). We give up the third, and must choose the point.

## The options

| where it is raised | what goes wrong |
|---|---|
| Nowhere | The loop never ends (TH1). |
| In place of the next round's wait | That round's undo is skipped (US3). |
| At the next backward jump | There may be no next round ([TI1](../bugs/TI1-cancelled-between-two-rounds.md)). |
| As the cleanup ends | It replaces an exception, or skips the line that notes an effect (TJ1). |
| Before the next `try` or `with` | Not built. `reserve()` on the line before is never undone. |
| At the start of the `try` that catches it | Not built. The clause undoes what was never done. |
| As the next block ends | The rest of that round is skipped, and a block that always raises has no end (TJ1). |
| Between two rounds, once the next is known to wait in a cleanup | It misses an `except Cancelled` inside the round (TI4). |
| **Between two rounds, unless that misses a handler, and then as the next block ends** | Chosen. |

No single point satisfies TI4 and TJ1, and also runs each undo only after its work. So the rule has two.

The first version also cut between the rounds of a comprehension over a generator with a `finally`. A test showed that the generator was left open, so its block counts as a handler too.

## What no rule can do

These two loops have the same shape, a block and then an effect:

```python
while True:
    with Order(): ...     # reserves in `__exit__`, whatever was raised
    note()

while True:
    with Release(): ...   # frees what the round before has reserved
    reserve()
```

The first is right only if the next block is not entered, and the second only if it is. We keep the first, because a round then runs whole or not at all. [Decision 701](701-the-end-of-a-block-comes-first.md) revised this.
