# Cancelling one launch without a commit at every place

## The problem

Nothing tracks agents, so a home that wants one stopped has to tell every place. It did so by a letter to each, and by a second one to withdraw the
first. Each letter is a commit on three replicas. Among 600 places, one `cancel` cost 123 ms of CPU. The goal was 20 ms.

## The options

| option | why not |
|---|---|
| Tell the home of every hop. | It adds a commit to every hop, to help the rare launch that is cancelled. |
| Find the agent first, as `inspect` does, and tell only that place. | An agent that keeps moving is gone before the letter arrives. |
| Keep cancellations only in memory, and repeat them until the launch ends. | An agent may be in doubt towards a dead place for hours. Its home would have to go on repeating, or a new leader would take long to hear. |
| **Send a hint that is kept only in memory, and letters if the launch still runs a second later.** | It is a second path, of about 60 lines. |

The first version sent a hint to each *place*. An independent check measured 16 to 26 ms a cancel, with only four records committed: each idle
leader was woken and went through a whole turn. A hint now goes once to each *node*, which keeps it for all its places and gives a turn only
to those that hold a sleeper that it names.

Only the last option was built. A hint is safe because a cancellation is committed at the home before any hint is sent, and is never taken back. Losing a hint
costs a second. When the launch ends within that second, no letter is sent and none has to be withdrawn.

One trap: a hint must not simply wake a sleeper. If the leader changed before the sleeper's next step, the new leader would know no reason to stop it, and
its sleep would have been cut short. So the record that wakes it also says why.

## The result

These are milliseconds of the nodes' CPU for each cancel of a sleeping agent, among 600 places on 16 nodes, with idle CPU subtracted.

| | before | after |
|---|---|---|
| six quiet machines of two cores, one run on each | 87 to 113 | 14.5 to 20.8 |
| a busy machine of 32 cores, by an independent check | 94 to 127 | 17 to 28 |

So the goal is met on five of the six quiet machines, and missed on the busy one. I expected hints to nodes to gain much more than they did over hints to places.
A profile of what is left shows threads waking, the four commits, and TLS handshakes between nodes that have not talked lately.
