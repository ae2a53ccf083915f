# UF2. `cancel` cut an undo that release 0.3 had started

## How it was found

An independent tester (a model) launched 960 agents on three real nodes: 24 forms of cleanup, by 20 ways to undo, each cancelled before its cleanup and in it. With this release alone, every undo was whole.
When 0.3 had launched them, and the cluster was upgraded and finalized before `cancel`, 153 undos were cut. All were in agents that a cleanup had started. Format 14 does not record that.

## The options

| option | verdict |
|---|---|
| Spare every agent of an older program but `main` | `cancel` would end none of their workers. |
| Spare whoever a cleanup joins | It misses an undo that nobody joins. And a place hears of the cancellation without asking the home. |
| Spare an agent whose function a cleanup leads to by names, if that cleanup also leads to `agent` or `spawn` | Written first, and dropped after a second reading. It is a guess. It spares a worker that a `finally` would start again, or the one in `stack.callback(spawn(work).join)`, even if that is born after the upgrade. Only a kill would end it, without its own cleanup. |
| **Spare an agent if only cleanups lead to its function** | Chosen. Nothing else can have started it. The machine can tell from its program and its first frame, so it needs no format and no conversion. |

Where the program leaves a doubt, the agent is cancelled, as its own release would have done.

## What is left

- An undo whose function other code names too: to run it as a worker, to import it, or to give it to a context manager or an `ExitStack`. The same goes for any undo of a program that looks up functions by computed names.
- A program that this release has built says exactly which agents are a cleanup's, but only from format 15 on.
- An HTTP call or a statement of an unmarked cleanup, if its resource is down ([821](../decisions/821-cleanups-of-stored-agents.md)). The leader ends such a call without a machine, and its request is gone by the time that a step could tell.

## A second look

None of the three was fixed. In the first, the stored agent is the same whether a cleanup or other code started it, so sparing it would spare workers too.
For the second, format 14 can only say that an agent has had its `Cancelled`, which older nodes would act on in other ways. Using the inference from names there was not built: it would have to run for every program of this release, in every cluster, and a gap in it would make a worker outlast `cancel`.
For the third, the switch could make every waiting call uninterruptible. Then `cancel` would no longer end a worker that waits for a service which is down. A call that a node of this release has begun is not cut, as a transcript showed.
Having `cancel` refuse such launches would refuse every launch that is older than the upgrade.

The third now has a test that is expected to fail: `the_call_of_its_undo_outlasts_a_cancellation`, in `crates/cli/tests/cluster/rolling/from_its_cleanups.rs`.
