# A lone node is trusted in the end (TO1, TO2)

[Decision 621](621-two-nodes-must-answer.md) shut out for good any client that reaches only one of the nodes in its file. Only the last option was built.

| option | |
|---|---|
| Let a node name its current members, and ask those | It needs a new route, and helps only a client whose file is old. |
| Do not count a node that is joining | A file says `Joining` for as long as it is kept, so a cluster that grew from one node would lose the protection. |
| **Show a lone node the token after 15 s of asking** | That outlasts a pause or a restart of the others. In a longer outage, a removed machine that an old file lists gets the token. |

Of each rest between requests, at most a second counts. Otherwise two short faults an hour apart would be enough. A client that has trusted a node does not wait for it again, because that node has the token already.
`status` promises an answer within 5 s, so it does not wait.
