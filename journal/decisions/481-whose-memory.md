# Nodes divide only the memory that they share

## The problem

A node divided its lowest limit by the nodes on its host to size its caches, even if the limit was its own. For its accounts it took the whole limit, up to 8 GiB, even if that was shared ([420](420-the-real-night-at-full-size.md)).

## Choices

| design | verdict |
|---|---|
| Count the nodes in the control group. | The first to start sees no other. Not built. |
| Count again while running. | Caches, pools and rings would all have to change size. Not built. |
| **Take the host and every enclosing group as shared, and the node's own group if it has another process of this program.** | `cluster up` and `night` are such processes. |

It is wrong for the first node of a shared group if a script starts that one alone. The guide says so.

A node still counts on 1 GiB if its share is less, since 600 nodes on a host would otherwise fail agents of a few megabytes.

The threads for short steps used to follow those for long steps. A third of 4 GiB would have left one, so they now follow the undivided limit. A node with 4 GiB and eight cores has six instead of four.

The cases of `runaway.py` stood for separate hosts by one false `/proc/meminfo`. They now use a false control group with the same size.
