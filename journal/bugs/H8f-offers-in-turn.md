# H8f. One owner's agents that kept spawning and hopping paused another owner for half a minute.

**How it showed.** Twenty launches each began a tree of agents that hopped, spawned two more and slept. On nodes with two cores another owner finished nothing for 24 to 28 s, with some 50 changes of leader.

Who found it was not recorded.

**Cause.** Each agent writes to its home, and only hops have a [window](H8b-a-crowd-of-hops.md). A place decided offers and commands in the order of their arrival, so the other owner's waited behind thousands of letters.

**Fix.** Owners take turns in a place's queue of inputs (`place/src/leader/mod.rs`). The pause was then 13 and 14 s, in two runs on an overloaded machine.

Most changes of leader came from balancing the load, and each made a new leader copy the whole place and offer everything again. So only a slow node now sheds a place with over 20,000 agents (`node/src/balance/mod.rs`).
Four runs then had 16 to 39 changes, where five had had 54 to 83. The longest pause, with the `cancel` at the end, was 6 to 24 s, where it had been 8 to 22 s. The machine was overloaded several times over, and unevenly.

**Still open.** All the letters are still offered, and probed again, at once. We built a window for them, which a letter left when its home asked for it again, so that those that wait for room could not keep out the others.
It passed the test below, but in two pairs of runs side by side it made no clear difference to the pause, so we did not keep it.
With a backlog of 128 KiB for each owner instead of 2 MiB the pause was 7 s, but an owner could then send only that much in each round trip, so we did not keep it.

**Tests.** `an_owners_offer_does_not_queue_behind_all_of_anothers`, in `crates/place/tests/transcripts/sharing.rs`, and `a_place_with_a_crowd_of_agents_is_shed_only_by_a_slow_node`, in `crates/node/src/balance/tests.rs`.
`an_owners_letters_are_offered_a_few_at_a_time` is expected to fail.

**Cost.** A busy node can balance its load only with its smaller places.
