# A late try undoes nothing

## The problem

A client gives up on a silent node after a few seconds, and repeats its request at another. The first try is not gone: a kernel, a proxy or a paused node may deliver it later.
An outage of 4 s was enough to erase a table ([CL1](../bugs/CL1-a-late-drop.md)), close a new launcher ([TB2](../bugs/TB2-a-late-close.md)) and deliver a refused message ([TB3](../bugs/TB3-a-refused-send-arrived.md)).

## The design

There are two rules.

1. **A change that can be undone names what it means.** The client reads that before its first try.
2. **A refusal is final only if no earlier try can act.** The client probes a node before each try, so a node that is silent already gets none. If a try goes unanswered all the same, a later refusal becomes `unavailable`.
   A try that was *answered* with `unavailable` may have left an edit of the map on its way. So before a node refuses `retire`, `declare-lost` or `finalize` for the cluster's state, it raises the map's version.

A table's identity is its *generation*: how often the map has created or dropped its name. The map has always kept that history. Places do not store generations. A node reads a place's edition, confirms the generation
at the map, and sends a command that applies only in that edition. A later change is sent to every place, even one where it has nothing to do, and so shuts the earlier one out.

[611](611-every-route-and-a-late-try.md) has the result for each route.

## Options

Only the chosen design was built, and none of this was timed.

| option | why not |
|---|---|
| Reset an abandoned connection | It does nothing about a proxy, or a node that has the request already. |
| A deadline in each request | Safety would depend on clocks, and a client would have to wait the deadline out after every silent node. |
| Report success as in doubt too | Every dead node would fail a reload. |
| Places store each name's generation | That needs a new format, so drops would stay unsafe until `upgrade finalize`. |
| Record each refusal | A mistyped name would leave a trace for ever. |
| The generation as a parameter | Nodes of ca691e6b refuse unknown parameters. They ignore a header, and the body of `close`. |

A client that gives no generation and no ids gets the old behaviour, because the node cannot tell its late try from a new request.
