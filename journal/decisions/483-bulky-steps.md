# Bulky steps

## The problem

An owner kept 6% of its rate beside `hoard` of `benches/neighbours.py`, and 41% beside `spin` ([370](370-leaks-in-the-ceiling.md)).

A node's accounts, printed each second, showed two causes for the first.

- **With no rival, the hoarder had 800 MB uncommitted at each node.** A launch takes several commits before it has an agent, and only agents make a rival. So about 3 s passed before the hoarder was throttled.
- **The tours' log then forced checkpoints, which wrote every hoard.** Agents that can run were not counted in a flush's size, and the tours' syncs waited behind them.

## What each change gained

These are on 32 idle cores, with three nodes and 600 places. The tours alone took 1.0 to 1.4 s. The commit e7f11def has switches for the first five rows, with one run each.

| | share of the rate that is kept |
|---|---|
| no change | 15% |
| a large image costs four times as much | 12% |
| that, and flushes count such agents | 14% |
| that, and such flushes rest four times as long as they ran, while an owner is in debt | 26% |
| the same at the old price | 21% |
| **all those, and places wait in line after a bulky step while the node is clogged** (221bc317) | 46% · 56% · 39% |
| the same, clogged by a quarter as much | 45% · 53% · 55% |

The last two rows also have other changes to the log and the store. We did not take the last, because an ordinary night has that much on its way, and one large agent that waits would then stop its owner at the busiest place.

## Wrong guesses

- We counted a step's whole image against its tenant's uncommitted bytes, in rows two to five. It was counted already.
- We charged a step that stays for being parked. `spin` gave 68% and 64% without that, and 61%, 64% and 65% with it. It had passed one half through other changes, and we did not find out which.
- Rests three times as long gave 26% again.

## What is left

At 221bc317 the other neighbours left 65% and 59% (`spin`), 80% (`loop`), 82% (`grind`) and 80% (`conflict`). `hoard` is still under one half in two runs of three.
A flush still writes whole images, and a rival that runs for longer than the rests last has not been measured.
