# 922. `handle.cancel()` uses the announcements of a launch's cancellation

## The problem

A parent could not give up on a child. Nothing tracks where an agent is, and a hop must go on telling the home nothing.

| option | verdict |
|---|---|
| A message that the child looks for | A child in `sleep`, or on a route, never asks its home. |
| A trail of forwarding addresses | Every hop would pay for it. |
| **The hints and lists that cancel a launch, with one agent as the target** | Chosen. They could already name an agent. With real processes, a sleeper at another place had been joined 37 ms after the call. |

A child that waits at its home is interrupted there, and nothing is announced. The cost is for one that is elsewhere and outlasts the hints: its home then sends every place its list, once a second while that changes.

- The launch record lists the cancelled agents that still live. The home must interrupt a wait that arrives after the cancellation, and `Member` has no room for a flag.
- Children that the agent starts afterwards run. Otherwise their fate would depend on when the cancellation arrived.
- A later cancellation of the launch outranks it, so it reaches those children. But no agent gets a second `Cancelled`, which could cut an undo short.
- A launch's cancellation kills an agent that has nothing to undo, to save room. This one does not, because its joiner needs what was lent to it.
