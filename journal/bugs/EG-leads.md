# Leads from the tester of the fixes to nodes

An independent tester (a model) left these. It had real nodes for eleven minutes, on a machine with a load of 120 to 330.

## What held

- **Hops under kills, pauses and stops:** two runs on 60 places, each with 120 agents of up to 1.5 MB and 30 visits, gave every result and every effect once. One had 30 versions on small hosts, and in the other three nodes of five ran release 0.4.
- **Moves:** ten times, three nodes were stopped under load and moved, and one kept its bookmark. No place halted.
- **Detours:** among 54 nodes, of which 14 were dead, two leaders reached only their neighbours. A hop between them took 3 s.
- **Purges:** deleted rows gave their space back beside slow dumps that overlapped.

## Seen once, with no case

- While 80 agents of 4 MB came over a slow link, hops of 300 KB to the same place from its own region took up to 1.7 s. Before sources took turns, it was 0.2 s.
- 100 agents of 3 MB passed through a place with a capacity of 10 in 23 s, against 19 s before.

## Read from the code, and not shown

| lead | where |
|---|---|
| [EG2](EG2-going-back-links-every-version.md) may need no going back. If one upgraded node takes the uploads, both followers of 0.4 may run out of memory together. | `has_room_for_code` in `node/src/account.rs` |
| A stint of 96 steps, or a series of 64, is allowed the unmetered time of one step, and none for linking. If each links again, the backstop may restart the node. The runs of EG4 had no restart. | `owners_work` in `place/src/host/long.rs` |
| A launch links its program on the place's thread, outside the backstop. | `place/src/leader/launch.rs` |
| One agent that fits no host may move its place to a node with a larger share and a smaller host, where valid agents then fail as in [EG1](EG1-a-shared-host-passes-for-small.md). | `node/src/replica/host_size.rs` |
| An answer stays owed after its offer has been refused or has arrived. Its turn then lasts 2 s for nothing. | `place/src/leader/invitations.rs` |
| The API's page still says that a change to the tokens is `unavailable` while only a part of the metadata group has it. | `docs/api.md` |

Changes to tokens, watermarks, joined values and the waking of an owner's only agent were only read.
