# Launchers' leases, and batches that do not exist

## The problem

A batch had no existence apart from its launches, and the cluster could not know that more were coming. So several commands misled a script.
These figures are from 5 nodes and 10 places on one machine with 32 cores and a load average of 120 to 165. *Before* is a release build, and *after* a debug build.

| | before | after |
|---|---|---|
| `results typo`, `cancel typo`, `forget typo` | exit 0, and the last two kept the name at every place for good | exit 2 in under 0.1 s |
| `results typo --wait` | exit 0 | exit 2 after 5.1 s |
| `status` with every node down | exit 0 | exit 1, with its JSON, in 0.2 s (2.7 s if all are frozen) |
| `results --wait`, started just before a `launch` that sends 10 lines in 3 s | exit 0 with none | all 10, 0.06 s after `launch` ended |
| both started together on an existing batch, with the first line 0.6 s later | missed it 30 times of 30 | 0 of 30 |
| `launch` is killed | | `results` ends 7.7 s later; 8.3 s if a node is killed too, and 8.4 s if one is frozen |
| `launch` of one line, median of 9 | 0.05 s | 0.07 s |
| `results --wait` on a batch that has ended, median of 9 | 0.08 s | 0.28 s |

One idle `launch` also kept one `results --wait` open through six faults in a row: one, two, three and all five nodes frozen, and one and all five killed,
for 10 to 15 s each. `results` then printed all 7 outcomes. The Python client passed the same trials, and ended 8.0 to 8.6 s after its launcher was killed.

## The design

A launcher writes a lease, with a number that rises every second, to three places that depend on the batch's name. The places only store it.
A reader polls the leases, and gives one up when its number has not risen for 8 s.

I built only this design. The others below were rejected by reasoning, and have no numbers.

**Who keeps the time?**

- *The place's leader, in memory,* as in Chubby. A new leader would have to assume for a whole lease that a launcher may exist, so every `results --wait`
  would be slow after a failover or a start.
- *The leader, with the lease in the log,* as in etcd. A leader that is frozen or cut off for longer than a lease finds it expired before any renewal can
  arrive, and a reader then ends early with success. That is a wrong answer from a fault that may only cost time.
- *The reader,* which I chose. It counts only time in which its own quorum reads succeed, and no poll counts as more than 1 s. While it can read the three places,
  a living launcher can write to them. The cost is that the first reader after a launcher's death waits 8 s, however long ago that was. It then marks the lease
  as abandoned, and the next reader took 0.27 s.

**Where is it stored?** Not in the metadata group, for which no launch may wait. With one place, a launcher could not announce itself while that place is down,
and would race with the reader when it came back. With three, a write needs any one. A read needs all three, which costs nothing, since `results` needs every place.

**Why not the launcher's connection?** It ends with its node, and a reader at another node cannot see it.

**A launcher that starts together with the reader** cannot be known, only waited for. The reader waits 5 s if the batch does not exist, because the only other
answer is an error. If the batch exists it waits 0.25 s, which every `results --wait` now pays before it exits, though not before it prints. A launcher that takes longer
than that to start is missed if everything else in the batch has ended. That is why `launch` takes its lease before it compiles the program.

**Does a batch exist?** `cancel` and `forget` ask every place, and go on at the first that has a trace of it, so a place that is down does not delay a cancellation.
A forgotten name is such a trace, so both can be repeated. A finished lease is one too, so `launch` with an empty input makes an empty batch, and a pipeline with
nothing to do does not fail. `forget` also refuses while a lease is being renewed.

## What went wrong

- At first only the writes were hedged. With one node frozen, `results --wait` took up to 4.5 s: 2.5 s to give that node up, and then the 2 s of grace that follow an outage.
  Added to 8 s, that would have broken the promise of 10 s. The Rust client now hedges its polls too, and took at most 2.75 s in four tries. The Python client does not, so a node
  that freezes can add a few seconds to its wait.
- `run` cancels its batch on Ctrl-C, perhaps while its launch is still on the way. That had relied on being able to cancel a name that did not exist yet. It now writes a lease first.
- A place kept 1,024 leases in all. A review found that one owner could displace another's live lease by writing many, and a reader that started then would end early. The limit is now for each owner.

## Left as it is

- `place declare-lost` exits 0 while other places hold up the census, and `token revoke` while some nodes have not confirmed. Both changes are durable by then, and both commands say what remains.
- `batches`, `stuck` and `inspect` exit 0 if some places are silent, and list them in `unreachable`.
- `table load typo` exits 0 if its input is empty.
