# 832. No lock timeout for agents

## The problem

The driver set `lock_timeout`, and ran a transaction again when it expired. A function with `exception when others` caught that error, so its error path was committed only because somebody held a lock.

## The options

Only the last was built.

| | |
|---|---|
| Keep the timeout, and distrust each statement that has outlasted it. | Every slow statement would run twice. |
| Cancel the statement from the watching connection. | A cancellation can hit the next statement, and there may be no connection to spare. |
| **Let it wait until the statement's timeout, and have the watcher say that it was held up.** | Every 55P03 is now the program's own, so two guesses about that have gone. |

An answer that comes after such a timeout is dropped too, since a function can catch `query_canceled` by name.
If nothing could watch, the next run is a trial with a lock timeout, whose results are never kept.

## The cost

A transaction that waits keeps its own locks for up to `timeout`, where it gave them up after a sixth. A commit's trigger can now wait without end while it holds its slot, so a fence ends one that does.
