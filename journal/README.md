# The journal

Each entry records one design decision: the problem, the options, what was measured, and the guesses that turned out to be wrong.

Entries are history, and are not updated when the code changes. Many use words and file names that have since been replaced.
[The table below](#older-words) translates them. For the system as it is now, read [ARCHITECTURE.md](../ARCHITECTURE.md).
The numbers are roughly in order of time, and many are unused.

New readers should start with 13 (the place), 11 (the node), 44 (one record for each hop) and 20 (the simulator).

- [decisions/](decisions/README.md) has one entry for each design decision.
- [bugs/](bugs/README.md) has one for each bug: how it was found, its cause, and what was tried.

## Older words

The journal and older commits use these words, which [journal 85](decisions/85-standard-names.md) replaced. A few remain as field names that must stay stable, such as `keepers`, `seatings` and `census` in `cluster.json`.

| then | now |
|---|---|
| abridging, quoting, quotation | deduplication, reference |
| amnesia | data-loss detection |
| burden; handicap; laggard | load report; slow score; slow peer |
| census, inquest, sighting | loss recovery, loss check, live agent |
| chart; agenda | the client's map cache; its queue of places that are due for a request |
| clerk | table client |
| diary; vitals; pulse | event log; metrics; rate |
| doom | cancellation |
| errand, chore | task |
| estate, bequeath, inherit; sealed | handover state, hand over, take over; frozen |
| going home (of leadership), homesick | returning to the preferred leader |
| heir; stand; `StandNow` | transferee; campaign; `TimeoutNow` |
| home (before journal entry 80) | a place, chosen by hash, that was both the registrar and the home |
| keeper, keepers | metadata group, its replicas |
| lead (as a noun) | leadership |
| look; glance; portrait | inspect query; place summary; agent dump |
| patience | timeout |
| rejoin; witnesses | recovery; recovery peers |
| revision | delta |
| rumour | gossip |
| scout, echo; spare (of an offer) | path ping, path pong; hedged request (no longer used) |
| seat, occupant | replica slot, replica |
| setback; courier; visit (in the client) | retry reason; launch sender; page request |
| steward | coordinator |
| talk | messages between agents |
| thinning | elision |
| throng; throttle | backpressure (in the tests, fanout); admission control |
| trail (of a replica), trailing follower | lazy follower |
| trial | pre-vote (of an election), or inline attempt (of a step) |
