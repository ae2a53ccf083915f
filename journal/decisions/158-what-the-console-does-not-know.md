# The console says when it does not know

## The problem

Using the console during faults showed several falsehoods. A batch whose launcher had died at 300 of 1,000 was a green "done", and a timed night was "99%, 1 s left" for minutes.
In an outage, a search opened a launch that had never existed, and an agent's page named its registrar as its home. Each time, a guess had filled a gap in an answer.

## The design

The API now shows the gaps. The list of batches counts the launchers that are sending and those that have stopped, `night` reports as a launcher, and an unknown `home` is `null`.
The console shows a share and a time left only for a batch whose size is known. `tests/console/test_truth.py` has a test for each case.

| option | why not |
|---|---|
| Keep the time left, marked `≥` | It was true, but read as an estimate. |
| Ask every place about the launchers of each listed batch | Homes never hear that a launcher has finished, so each would list them all at every poll. Only the keepers are asked, with one or two commands each. |

Neither was timed. Because only keepers are asked, the list misses a dead launcher whose only report was lost with its keeper, until a `results --wait` finds it and tells the keepers.
