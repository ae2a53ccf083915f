# 630. One check for what comes from disk

## The problem

Room was checked when a place grew. But a place is no larger when a parked agent wakes, or when a launch's output becomes its outcome. One small record could do that to hundreds of them,
and every replica had to apply it, also after a restart ([SS1 to SS3](../bugs/SS1-wakeups-pass-no-check-for-room.md)).

## The ways from disk into memory

| what | its causes | its check |
|---|---|---|
| A parked agent | a join, a message, a call, a reply, credit, a timeout, a timer, `retry`, `cancel`, a hint, a lost home | `State::wake` lists it, and `leader/load.rs` loads it. |
| A swapped agent | room for its step | The same rule, for its size after that step (`leader/swap.rs`). A cancel hands it to `load.rs`. |
| A launch's output, reports, values and arguments | its end | `load.rs`, from 64 KiB on. |
| An outcome | a copy for a witness or a stand-in | `load.rs`, from 2 MiB on. Each probe reads it again, for a moment. |
| Messages and results | `receive`, `join` | One at a time for each agent that asks. Those of a `join` are paced by `leader/answers.rs`. They then wait with their agent, on disk. |
| A launch's record with a result in it, or its unreceived messages | any letter or step that touches them | The draft weighs the state after the change, and takes no more work beyond 4 MiB until the commit ([711](711-weighing-what-a-change-fetches.md)). |
| A held agent | `retry --code`, `inspect --full` | It is freed after each read. |
| An outcome | a client's read | The server's allowance for answers, and not this check. |
| Agents in doubt, or waiting for a table or a service | none | They are never on disk alone, so they always count. |

**One way has no check.** A loss recovery reads every running launch's record, and makes the outcomes of those that it ends in the same record.

## Options

| option | result |
|---|---|
| Charge each step, letter and command with what it will load | Not built. It needs no new format, but one end can wake any number of joiners, and so might never fit. |
| Defer only large agents when a record is applied | Rejected on paper. A replica may have elided an image, so replicas would disagree on what is large. |
| Load the agent, and park it again with its answer | Rejected on paper. It would stay in memory until the next flush. |
| **Keep the answer in the agent's outline, and let the leader load it** | With room to spare, both happen in one record. |

## A full node must go on

Agents that hold the memory may be waiting for one on disk, so the check cannot simply say no. A steady trickle would fill a node during a long outage.
So what does not fit is loaded after a pause, which doubles with each thirty-second by which the memory is overdrawn. An agent that only waits to be loaded is no part of a standstill, so no launch fails for it.

## What went wrong on the way

- With only the ends of launches checked, `wakeups:output` took 1,030 MB of 1,074. It took 680 once copies were checked too, loads counted as bytes on their way, and the output was gathered without doubling its buffer. We did not measure those apart.
- An agent's step ran in the turn that loaded it, before any account had seen the load. In a transcript, agents grew to 33 MB on nodes of 16 MiB. A turn now counts its own loads. Inferring them from the place's sizes alone counted some agents twice.
- Agents that no flush had taken out of memory waited too, which saved nothing. They now go at once.

## Measured

The largest of three nodes on hosts of 1,074 MB, with a debug build on a busy machine. Each case ran once or twice, on builds along the way.

| case of `wakeups` | MB |
|---|---|
| `joins` | 474, 566 |
| `retry` | 449 |
| `messages` | 590 |
| `servers` | 701, 711 |
| `timers` | 437 |
| `cancel` | 493 |
| `failover` | 572 |
| `failures` | 451 |
