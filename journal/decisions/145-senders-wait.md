# 145. Senders wait, and only a standstill fails a launch

**The problem.** An outage failed correct programs. `main` sent 400 messages of 1 MB to a child. They all arrived, unless the child's place was down for 30 s, when its mailbox overflowed (H1h).
Children that piled up were stopped in the same way. Both rules judged a launch by what it held after some seconds, and a delay can make any launch hold much.
Each exception for outages had caused another bug (H1i, L2k, D3g, D3h), and two fixes had been undone.

**The rule now.** A lack of room only delays. A launch fails for it at a *standstill*, when every agent waits and none has a timeout. No delay can cause one.

| part | what it does | where |
|---|---|---|
| Credit | After 256 messages, 256 KiB or 64 births, a machine puts off its next step and asks its home. | `agent/credit.rs`, `home/credits.rs` |
| Share | A launch's children stop at about half of a place. At a standstill they may take 22/32, which still lets the owner launch. | `leader/shares.rs` |
| Gridlock | Nodes add up what launches at a standstill hold. If that alone leaves no room, the larger half fail. | `leader/gridlock.rs` |

An agent that neither sends nor spawns carries one more byte, and never asks.

## Options

| option | result |
|---|---|
| Hold back senders only during an outage | Built and undone earlier ([H1g](../bugs/H1g-an-outage-failed-agents.md)). A home cannot see most outages. |
| Ask for credit in the step that spends it | Not built. It saves a commit, but the step's own wait, such as a hop or a call, would have to be held back too. |
| Fail whenever a sender waits for a full mailbox at a standstill | Rejected on paper. If one sender fills the mailbox while the receiver joins a modest one, the ending depends on which was quicker. So the home counts each sender's own messages. |
| A hard share | Rejected on paper. Children that piled up in an outage could then not spawn the helpers that they need. Passes go to the youngest, since a raised share would be taken by the parent. |
| Never fail a launch for others' memory | Built first. Two old transcripts then waited for ever: six launches that each held 2.2 MB and wanted 3.5 MB more of 16 MiB, and sixty that kept growing. |
| Give the oldest launch all the free room | Not built. By arithmetic it passes the first of those with 0.1 MB to spare, but cures no gridlock whose steps are larger than what is left. |

## What went wrong on the way

- Children piled up at two places of the same nodes, and left a third no room to take them. Births now leave as much free as launches do.
- Three hundred senders filled a home without spending their credit, and their letters kept the receiver's from leaving. Letters with messages now have a backlog of their own, and less room.
- An agent that flooded itself passed for a consumer, and was never stopped. That exemption now ends at the hard limit.
- A gridlock first failed its youngest launches, and so a small one of another batch that only waited for the others.
- A home did not know the machine of a launch that had never written to it, and so saw no standstill.

## The other bugs

- **L2i.** A step that uses a large answer may post to a dead home while the owner's letters take under an eighth of the free room. Letters do not count in `agent_memory`, which the undone fix had filled.
- **H1e.** A child is charged 384 bytes instead of 1,024, since births now stop earlier.
- **L2f** is no bug of ours: results that exceed the nodes cannot be kept. The launch waits, and `stuck` says so.

## Measured

On three hosts of 3 GB, with a debug build on a shared machine, the largest node held 504 MB in `runaway:fork_loop`, 526 MB in `full_mailboxes` and 561 MB in `endless_rows`. Another owner waited 2.1 s at most.
Sixty endless trees of tiny agents took it to 1,286 MB, where [H1e](../bugs/H1e-tiny-agents.md) had measured 1,420. On hosts of 1 GB, 99,000 children at once finished in 467 MB. Each of these ran once.

**Cost.** A runaway whose agents sleep, poll or add rows is no longer stopped. A sender of large messages waits a round trip to its home for each. That was not timed.
A mailbox may exceed its budget by two credits and one step for each sender. Arrivals and letters that wait for each other's room are not part of a standstill, and so never fail.
