# UF2. `cancel` cut an undo that release 0.3 had started

## How it was found

An independent tester (a model) launched 960 agents on three real nodes: 24 forms of cleanup, by 20 ways to undo, each cancelled before its cleanup and in it. With this release alone, every undo was whole.
When 0.3 had launched them, and the cluster was upgraded and finalized before `cancel`, 153 undos were cut. All were in agents that a cleanup had started. Format 14 does not record that.

## The options

| option | verdict |
|---|---|
| Spare every agent of an older program but `main` | `cancel` would end none of their workers. |
| Spare whoever a cleanup joins | It misses an undo that nobody joins. And a place hears of the cancellation without asking the home. |
| **Spare an agent whose function a cleanup leads to by names, if that cleanup also leads to `agent` or `spawn`** | Chosen. The machine can tell from its program and its first frame, so it needs no format and no conversion. |

It errs on the side of not cutting: a worker that runs the same function as an undo is spared too, and `stuck` shows its launch.

## What is left

- A cleanup that gets its undo as an argument, as a general context manager does, names nothing. Only `ExitStack.callback` is followed.
- A program that this release has built says exactly which agents are a cleanup's, but only from format 15 on.
- An HTTP call or a statement of an unmarked cleanup, if its resource is down ([821](../decisions/821-cleanups-of-stored-agents.md)). The leader ends such a call without a machine, and its request is gone by the time that a step could tell.
