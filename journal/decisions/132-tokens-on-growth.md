# Growing from one node replaces every token

An image of the first machine is a whole cluster of one, and cannot know that it has grown since ([R4b](../bugs/R4b-whole-first-machine-restored.md)).
Only its clients can know. So the edit that adds the second node also revokes every token, and any client that still works is one that the image refuses.

| option for the operator's token | verdict |
|---|---|
| Rewrite the first node's file. | It may be read-only, and the change would not be atomic with the edit. Not built. |
| Keep the token's hash only in the map. | The operator could no longer replace it by changing the files, which is the way back in after losing it. Not built. |
| **The map says which hash succeeds which.** | Chosen. A node whose file has the old token accepts only the new one. |

`node add` can be killed at any point. It first writes both tokens to the operator's file, as one that a node accepts if either half is current. It drops the old half once the map has grown.
