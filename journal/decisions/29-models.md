# Model checks of the handoff and the rejoin rule

The rejoin rule had only been reasoned about, and the simulator needed 153 seeds to catch even a replica that votes with an old disk.
`crates/model` visits every state of both protocols within small bounds.

## Choices

- **The handoff's network only grows**: it is the set of all that could have been said. Loss, repeats and reordering then cost no states.
- **Raft's network has a bounded number of delayed messages**, and all others arrive at once or never. One delayed message takes a run from
  255,516 states to 8,838,842, so a free network was not tried.
- **"Can always finish" is an invariant**: a script without faults runs from every state. Stateright's `eventually` is not sound with cycles.
  The script needed a bound, for with one flaw it went round for ever.

## Runs of `waypoint-model`, all without a violation

| arguments | states |
|---|---:|
| `handoff` (2 places, 2 agents, 2 hops each, 2 uncommitted records) | 93,379 |
| `handoff --places 3 --drafts 1` | 356,099 |
| `handoff --places 3 --agents 1 --hops 5` | 343,279 |
| `handoff --hops 3 --drafts 1` | 5,488,609 |
| `rejoin` (2 terms, a crash, a wiped disk, a delayed message) | 8,838,842 |
| `rejoin --rollbacks --crashes 0 --writes 1` | 8,486,362 |
| `rejoin --terms 3 --delayed 0 --crashes 0 --rollbacks` | 568,854 |
| `rejoin --delayed 0 --bad-disks 2 --rollbacks` | 13,772,952 |
| `rejoin --terms 1 --delayed 2 --rollbacks --crashes 0 --bad-disks 2` | 3,556,882 |

Each run is large in one or two ways only. All fifteen flaws are found, which `cargo test` checks.

## What it showed

The rule held. Asking a restarted peer again was the suspect, since it can lower the position to be reached. It was safe, and it is needed:
without it, a replica waits for an entry that only a wiped disk had, and the group never recovers.

The model had to say when a bad disk is good again, and the node said something weaker. Its status stopped counting a replica as recovering
once it had caught up *in memory*. An operator could then replace the next disk, and a power cut would leave a committed entry nowhere
(`--flaw good-before-sync`). The node now waits for the sync, and the simulator checks the disk when the node says so.

## Hops in doubt after the healing

Seeds from 19,000,000 keep the default settings, and fail if a hop is in doubt, or a place unled, 10 s after the last fault ends.
Of the first 1,000, none failed, and 252 had a hop in doubt at the healing:

| the last resolved within | 0.5 s | 1 s | 2 s | 3 s | 5 s |
|---|---:|---:|---:|---:|---:|
| seeds | 191 | 23 | 28 | 8 | 2 |

## A failed seed is a weak regression test

Any change to the node shifts a seed's timing, and a new entry in `faults::ALL` would redraw its whole scenario. So new faults have gone into
blocks of seeds of their own. What keeps a bug out is a check that catches it within a few seeds, and a patch in `planted/` to prove that.
All twelve are caught within 16 seeds. The check of a recovered disk took voting with an old one from 153 seeds to 2.
