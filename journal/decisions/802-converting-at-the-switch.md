# 802. The switch to a format converts the state that exists

## The problem

RC24: a message was sent under ca691e6b, the cluster was finalized to format 14, and the launch's home was lost. The launch ended as `done` without its message. Format 14 tells a second place of each new message, and did nothing about those that were waiting.
Clusters have since carried such state into format 14, so the conversion has to come with 15.

## The design

`state/switch.rs` runs as the record with the new version is applied, so all replicas convert alike, and a restored backup does too. A sweep by the leader would bound each turn's work, but needs a stored cursor. The switch instead reads only the batches that have had a message or a failed child.

## Every fix of format 14

| fix | what earlier records leave | at the switch |
|---|---|---|
| A second place knows of mail | Unread messages that only the home knows of | The home owes its witness copies. |
| The same | A message in a letter to its agent | Nothing. I first marked those launches too, but a control showed that an agent that waits at a lost home is stopped anyway. |
| Agents do not wait for a stopped one once `main` has ended | Launches that already wait for ever | They are looked at again. |
| A cleanup's wait is not cancelled | Waits without the mark | Nothing. Only the agent's image can tell, which applying a record may not read. |
| The count of retirements, and loading within the memory | Nothing: each is worked out afresh | Nothing. |
| Runs of a sender's numbers | The last number | Nothing: the next message begins a run from it. |
| Data files in fingerprints, launchers' fingerprints, `main`'s exact value, earlier retries, an unbound resource's counts, milestones, the mark of a retry that has yet to run | The fact was never stored | Nothing can be done. |
| `batches` counts cancelled children | Counts that are too low, for launches that ended under format 13 | Left. A recount would read every outcome in one record. `results` shows those children. |

## Tests

`crates/place/tests/transcripts/switches.rs`. Its first version had no state of version 13, because the test world's first leaders had raised theirs already. With real nodes, the launch of RC24 ended as `done` before this change, and fails with `PlaceLost` after it.
