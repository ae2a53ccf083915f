# Renaming the code to the field's standard terms

## The problem

The code had grown a private vocabulary, and several words had two or more meanings. A reader who knew Raft still had to learn
dozens of words first. Earlier entries of this journal use the old words, so this table translates them.

| old | new |
|---|---|
| trial (of an election), stand, `StandNow`, heir | pre-vote, campaign, `TimeoutNow`, transferee |
| keeper, keepers | metadata group, metadata replicas |
| steward; errand, chore; rumour | coordinator; task; gossip |
| seat, seating, occupant | replica slot, slot assignment, replica |
| rejoin, witnesses | recovery, recovery peers |
| trail (of a replica), thinning | lazy follower, payload elision |
| parcel (of a replica) | `MovedReplica` |
| abridging, quotation; revision | deduplication, reference; `ResidentDelta` |
| doom, doomed | cancellation, cancelled |
| census, inquest, sighting | loss recovery, loss check, `LiveAgent` |
| estate, bequeath, inherit | handover state, hand over, take over |
| amnesia | data-loss detection |
| throng (of a place), throttle | backpressure, admission control |
| burden, handicap, laggard | load report, slow score, slow peer |
| home (of a leader), homesick | preferred leader, `rounds_away` |
| scout, echo | `PathPing`, `PathPong` |
| spare (of an offer), patience | hedged request, timeout |
| look, looker, glance | `InspectQuery`, inspector, `PlaceSummary` |
| portrait, sitting | `AgentDump`, `PendingDump` |
| `Command::Look`, `Command::Inspect` | `Command::Inspect`, `Command::GetOccupancy` |
| vitals, pulse, diary | metrics, rate, event log |
| trial (of a step) | inline attempt |
| seal (a retiring place, a block of outcomes, the log) | freeze, full block, end marker |
| floor (of the log, of an agent's clock) | `oldest_needed`, `earliest` |
| chart, agenda, party (client) | `MapCache`, `DueQueue`, `DuePlaces` |
| setback, courier, visit (client) | `RetryReason`, `LaunchSender`, `PageRequest` |
| fitter, loser, clerk (simulator) | membership operator, loss operator, table client |
| throng (harness) | fanout |

## Choices that were not obvious

- Each ambiguous word keeps one meaning. A *home* belongs to a launch. A *trail* is the places that an agent has passed. A *parcel* is a
  value that one agent sends to another. A *floor* is the number below which a channel's offers are settled. A *spare* is an unused
  segment of the log. A *trial* is one run of a measurement.
- *Seal* keeps its meaning in the HTTP API, whose fields are stable. So retirement had to give up the word, and a place is now *frozen*.
- Scouts and echoes are not plain pings and pongs, because the failure detector already has pings. These test one path.
- `cluster.json` keeps `keepers`, `seatings` and `census`, through `#[serde(rename)]`. The harness accepts `--throngs` and `--clerks`, and
  the model checker accepts `rejoin`, as aliases.
- The simulator's agents are unchanged, because their source is sent in packets, and any edit would change the digests that we compared.

## How it was checked

A script made the substitutions, and reported each file in which two names became one, since a variable that shadows another still
compiles. The simulator's digest covers every packet and its time. It was the same before and after for 79 seeds, which include
retirements, membership changes, lost places, lasting cuts, overlapping commands and hung disks.
