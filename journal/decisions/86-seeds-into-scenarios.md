# 86. Named tests instead of seeds, and flags instead of ranges

## The problem

`cargo test` ran 60 seeds that had once failed, and four more with garbled packets. A seed fixes the random numbers, but not the story: one more packet
anywhere shifts every later draw. So the list could not show that its bugs stayed fixed. It also froze the simulator. A new fault or workload could not
join the lists that seeds draw from, so each got a range of seeds, and one had to know that seed 7,580,123 meant losses, dropped verdicts and inspection.

## What was done

The seeds stood for 19 bugs. Each now has a test that builds its situation step by step. To check a test, we undid the fix and ran it. All the undoings
went into one build, each behind a value of an environment variable, so trying one took seconds. **With its fix undone, each test below fails.**

| first seed | situation | test, in `sim/src/regressions/` or `place/tests/transcripts/` |
|--:|---|---|
| 14 | A place hears of a cancelled batch before the home does. | `launches.rs`: `a_parent_does_not_take_its_childs_cancellation…` |
| 423 | A late append names code that every node has freed. | `code.rs`: `a_late_copy_of_an_append…` |
| 607 | Offered launches count as load. | `launches.rs`: `launches_on_offer…` |
| 2000017 | A node misses a retirement, and is then nobody's neighbour. | `old_maps.rs`: `a_node_that_missed_a_retirement…` |
| 2001172, 7000244 | The simulator's own check forgets disks that dropped a place. | `old_maps.rs`: `an_entry_counts_as_durable…` |
| 7000815 | The news of an agent's birth is lost, and the agent has ended. | `launches.rs`: `the_output_of_an_ended_agent…` |
| 2105890, 5000912 | A timeout passes to a successor with another clock. | `retirement.rs`: `a_timeout_keeps_its_time_left…` |
| 7500609 | A new coordinator begins a loss recovery again. | `launches.rs`: `a_place_that_waits_in_a_later_phase…` |
| 5000081 | Only a slot's previous node is free to take it. | `removals.rs`: `a_removed_newcomers_slot…` |
| 5000497 | A wiped node knows none of the remaining nodes. | `old_disks.rs`: `a_node_with_an_empty_disk_is_found…` |
| 5001443 | The first node of a cluster that has grown is wiped. | `grown_from_one.rs`: `the_first_node…` |
| 5004615 | It is rolled back to when it was alone. | `grown_from_one.rs`: `a_replica_that_is_rolled_back…` |
| 5200118 | A moving replica frees code that its disk names. | `code.rs`: `a_replica_that_is_moving_away…` |
| 7497971 | A launch ends, its home is lost, and it is repeated. | `launches.rs`: `a_launch_whose_registrar_and_first_place_are_both_lost…` |
| 5000321 | A leader leaves and returns in maps that a follower skips. | `removals.rs`: `a_follower_stops_following…` (both halves of the fix) |
| 5500129 | A drained node exits on the word of a metadata group that is then lost. | `removals.rs`: `a_new_metadata_group_is_founded…` |
| 21000808 | The link to the metadata group's leader is cut, with relays. | `old_maps.rs`: `a_node_whose_link…` |

Two bugs are not in the table. The clock that seed 2613558 caught has since been replaced, so there is no fix to undo, and `clients.rs` already had the
transcript. The four fuzzing seeds found a launch that ended without a result, which is now a unit test in `place/src/state/launch.rs`.
The fix for 7000815 had a second half, for an agent that arrives and ends in the middle of a loss recovery. No test isolates that half.

## What we guessed wrong

Passing proved little. Four of the tests above passed at first with their fixes undone, although each set up what the commit message described:

- The transcript for 2105890 had existed for a long time, and had silently stopped testing anything. Timeouts had moved to a steady clock, which the
  test's wrong wall clock no longer reached. So transcripts can drift too, though far more slowly than seeds.
- The node that missed a retirement was rescued by an unrelated node with no replicas, which calls on all the others in turn.
- The rolled-back disk held no map, because a cluster's first map is never stored. So the node started from the newer map in its directory.
- The follower that skipped maps did no harm, because the other two replicas elected a leader without it.

## Flags

Each range became a flag, such as `--losses`. The features are drawn in the same order as before, so an old seed with the flags of its old range
is the same run. We ran the old and the new simulator on 12 seeds of each line of `.ci/run`, and the counts of all paths were equal. The exception is
timed runs with lasting cuts, where odd seeds used to have relays. Those are now two lines, with and without `--relays`.
Older entries in this journal name seeds by the old ranges. `git log -- crates/sim/src/seeds.rs` finds their table.
