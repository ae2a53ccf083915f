# A parent that waits for a child that was lost

## The problem

A child's report was shown only in its launch's outcome. If the parent waited in `receive()` for that child, the launch never ended, so the report
was never shown. On the old binary, a batch of such launches kept `results --wait` silent until it was killed, and `batches --failures` named none of them.

## What should happen to the parent

Every run must equal some run on machines that never fail, or end with a `PlaceLost` report. A parent that waits for ever for a message that its child
would have sent does neither. These options were weighed, and only the last was built.

| option | |
|---|---|
| Only show the child's failure | The launch still never ends, and a script that waits for the batch hangs. |
| Raise an exception in `receive()` | The home cannot know whose message the parent wants, and no run without failures raises there. |
| Stop the whole launch as soon as any agent is lost | It would break supervisors, which `join` a child or use a timeout, and carry on. |
| **Stop the launch once it can provably never go on** | Chosen. |

The proof is local to the home. An agent that waits there cannot move and has no letter on its way. So if every machine of the launch waits there with no
timeout, nothing can ever wake one. The home counts such waits, which makes the check one comparison for each letter. It counts machines and not agents,
because the caller of `agent(f)` is blocked without waiting at the home. The stopped agents report their own, current states.

The rule applies only after a loss. A parent whose child raised an exception would wait for ever on perfect machines too, so that launch keeps running, and the
owner is told. If messages can one day be sent to a launch from outside, a wait in `main` will no longer prove anything, and this rule must be revisited.

## Telling the owner

Each home keeps a short list of failed children for each running launch, and `inspect`, `stuck`, `batches --failures` and the console read that.
`results --wait` asks for the same list beside its stream, at first after half a second and then every 4 s. Putting the news in the stream of results would have been
prompter, but it would have needed a second kind of cursor in a protocol that delivers each outcome exactly once.
