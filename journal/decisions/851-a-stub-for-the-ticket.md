# 851. A stub for the ticket

## The problem

An image of the operator's machine brings the unused ticket back. If the nodes that were up had been reinstalled, `status --wait` founded an empty cluster, and a dump exited 0 with no rows ([KN3](../bugs/KN3-a-read-founded-the-cluster-again.md)).
Every file on every disk is then as it was before the first founding.

## The options

| option | verdict |
|---|---|
| Always require `cluster found`. | Safe, but it breaks every script that starts a cluster. |
| A ticket that expires. | It guesses from a clock, and a quick restore beats it. |
| The boot's id in the ticket. | A file system can be put back without a reboot. |
| **An empty file in `/dev/shm`, deleted when the ticket is used.** Without it, only `cluster found` founds. | Chosen. |

The stub counts only if it has the ticket's owner, because any user can write there. It is deleted after the used ticket is durable, and before any node is sent the map, so a command that is killed between the two leaves nothing to ask for.
`cluster up` on a new directory, `run` and the Python fixture know that their cluster is new, and need no stub.

## What it costs

One command after a reboot between `init` and the founding. A cluster that is never founded leaves an empty file until the next reboot. A machine that is put back with its memory still founds again.
