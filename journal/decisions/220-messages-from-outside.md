# Messages from outside

**Problem.** An agent that needed a person's approval had to poll a table, which costs a commit for each look.

**Decision.** `Command::Send` puts the JSON text into `main`'s mailbox. A parcel begins with a header that no JSON has, so mailboxes, inboxes and leftovers
hold both kinds with no new type, and programs from the first release can receive them.

## Applying a repeat once

None of the options was timed. The counts are from the protocol.

| option | round trips and commits for one message | trouble |
|---|---|---|
| A session of the home's place, as for table writes | 3 and 2: find the home, open a session, send | A successor does not get a retired place's sessions, so a repeat would end in "cannot be known". Sessions also expire. |
| Numbers in the launch record | 1 and 1 | The usual message ends its launch. Its repeat would then be told that it had not been sent. |
| **Numbers in the batch, by launch and sender** | 1 and 1 | 48 bytes for each launch and sender, until the batch is forgotten. |

The client names the sender, so a webhook can use its event's id. The Python client reuses its senders, so a million messages to one launch keep one entry.

## Rules that assumed that nobody could wake `main`

- After an agent is lost or stopped, a launch whose agents all wait is stopped too. That now spares a launch whose `main` waits for a message, if the program has joined each
  such agent: it knows that they will send nothing.
- A launch at a standstill for room still fails. Any launch could be sent a message, so counting on one would turn every flood under a receiving `main` into a wait without end, while it
  holds the memory that others need.
