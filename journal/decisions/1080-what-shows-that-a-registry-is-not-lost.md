# 1080. What shows that a registry has not been declared lost

**Problem.** The replicas of a lost registry may serve on behind a partition. A node beside them gave `results` half of a batch's homes, and the command exited 0 ([ZN3](../bugs/ZN3-the-old-replicas-of-a-lost-registry-answer.md)).

| option | why not |
|---|---|
| Clients refuse a list from an earlier era | Kept, for nodes of an earlier release. Alone it fails for a batch that has begun since the loss: its old list is empty, so the client meets no other node. It does nothing for a plain HTTP client either. |
| Confirm the whole map | Without the metadata group that needs every place. The two dead nodes that take a depot offline may hold that group too, and would then hold up every batch. |
| Hear from any one place | That place may have been declared lost with the registries, as in a small cluster. |
| Confirm every list of homes | Built first. A reader that follows a batch asks twice a second, and only its last answer matters, so that one says `?current=true`. |

**Choice.** The metadata group, or else more than half of the places and registries.

This is not exact, and no rule can be. Take a node that hears some places, and neither the metadata group nor the others. Either those others are down, or all that it hears have been declared lost.
It cannot tell which. So it must sometimes wait for a depot that is merely offline, or sometimes answer from an old era. With a majority, the second takes the loss of more than half of the cluster at once, on machines that still run and serve clients.
