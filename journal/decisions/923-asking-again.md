# 923. `--ask-again` finds the request in the waiting frame

## The problem

`retry` gave 550 held agents their old 429. To make the wait again, the place needs the request, and an image does not keep one.

| option | verdict |
|---|---|
| Keep each request in the resident | Every call would store its body twice, for the sake of the few that are held. |
| A loop in the library, as for SQL | Only programs that are built from now on would have it. |
| **Read the variables of the library's function that waits** | Chosen. It costs a wait nothing. Four agents that the last release had held for a 429 made their calls again after the upgrade. |

Only the resource's place knows whether a status is now in `retry_on`. So the old response goes there with the call, and comes back if it is not.

The first version did that for a call at the agent's own place too. The place then answered while it was still storing the agent, so the answer was lost and the agent waited for ever. A transcript found it, and the step now decides that case itself.
