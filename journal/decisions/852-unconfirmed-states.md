# 852. Unconfirmed states

## The problem

A deposed leader's disk cannot tell whether its last step was committed, so a `PlaceLost` report could show a step that never took effect, and did not say so ([KN23](../bugs/KN7-what-two-losses-take.md)).

## The options

| option | verdict |
|---|---|
| Mark every stale state whose place is lost, when it is read. | The mark would appear on an outcome that had been shown, if its place was lost later. |
| A new field in the report. | It needs a new format, and so would be missing until `upgrade finalize`. |
| Mark all states from a replica that has any entry past its commit index. | A busy place always has one, so the mark would say nothing. |
| **Compare each state with that at the commit index, and end the traceback of one that differs with a sentence.** | Chosen. |

Every release carries a traceback unchanged, and prints it. The API derives `unconfirmed` from it, as it derives `stale` from the error's type. A failure in such a record is sent as a loss, as its home would report it anyway, because the home replaces a failure's traceback.

## What is left

A follower learns of commits late, so some states are marked that did take effect. Leftovers are marked [by another rule](../bugs/KB13-leftovers-were-not-marked.md).
