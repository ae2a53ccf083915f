# 1210. A loss recovery goes in pages

## The problem

Each phase of a loss recovery was one record, which visited every launch of its place. What witnesses and replicas sent
meanwhile lay in the header. So memory grew with the lost place's data, and with the launches of every other place
([KN37](../bugs/KN37-a-loss-loads-every-outcome.md)). No brake helps against a committed record.

## Options

| option | result |
|---|---|
| Turn outcomes away when memory is short, as for disks | Rejected on paper. `results` would exit 1 after a recovery that had ended. |
| Judge some launches early, with no new state, and the rest in the order's record | Rejected on paper. Nothing tells a launch that has been judged from one that has not been listed, so late states would have been dropped. |
| Keep the stand-in's home `Uncounted` until the last page | Tried on paper. Judging needs the list of doubtful batches, and so does a survivor's next `receive`. Hence `Loss::Judging`, which has the list and still answers no reader. |
| Let a walk outlast the next fence | Rejected. A report on an agent that the second loss has stranded would be judged by the first recovery's list. |
| **A cursor in the state, and pages through the leader's check for loads** | Built. It needs no new pacing: [630](630-one-check-for-loads.md) already shares memory among the places of a node. |

The three maps of salvaged things became shelves, which encode as they did. The leftovers of a batch could not, because they
are a field of the batch. They have a map of their own, which only its keys store.

## What went wrong on the way

- With outcomes and states in the store, 1,200 launches with 500 kB of mail each still killed every node. The sender built all
  mail at once, and the stand-in kept it in the batch.
- With every record bounded, 1,200 launches with 500 kB of output still put all three nodes into a loop of crashes. We first
  suspected the sender, and then the late leftovers. A debugger showed one flush with all 600 MB. A page's record is a few bytes,
  and every window and batch of replication counts bytes, so a follower applied hundreds at once. Stopping a follower in the
  middle of what Raft has handed it would have moved the position of every checkpoint. So such a record carries ballast instead.
  The end of a launch with much output had the same flaw, and has it too.

## Measured

The largest of three nodes on hosts of 1 GiB, in single runs on an overloaded machine. Launches had 500 kB each.

| what the loss met | MB |
|---|---|
| 1,200 outcomes | 324 |
| 1,200 launches with output at the lost home | 538 |
| The same at another home | 231 |
| 1,200 launches with unread mail | 251 |
| 1,200 sleepers, before ballast | 282 |
