# H8f. One owner's agents that kept spawning and hopping paused another owner for half a minute.

**How it showed.** Twenty launches each began a tree of agents that hopped, spawned two more and slept. On nodes with two cores another owner finished nothing for 24 to 28 s, with some 50 changes of leader.

**Cause.** Each agent writes to its home, and only hops have a [window](H8b-a-crowd-of-hops.md). A place decided offers and commands in the order of their arrival, so the other owner's waited behind thousands of letters.

**Fix.** Owners take turns in a place's queue of inputs (`place/src/leader/mod.rs`). The pause was then 13 and 14 s, in two runs on an overloaded machine.

**Still open.** All the letters are still offered, and probed again, at once, and the leaders change as often as before. A window for letters could fill with those that wait for room at their home, and keep out the ones that would free it.
With a backlog of 128 KiB for each owner instead of 2 MiB the pause was 7 s, but an owner could then send only that much in each round trip, so we did not keep it.

**Tests.** `an_owners_offer_does_not_queue_behind_all_of_anothers`, in `crates/place/tests/transcripts/sharing.rs`. `an_owners_letters_are_offered_a_few_at_a_time` is expected to fail.

**Cost.** None that we measured.
