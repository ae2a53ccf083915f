# H8b. One owner's crowd of hopping agents kept another owner's hops in doubt for a minute.

**How it showed.** Six launches each spawned 10,000 agents that went round all the places for ever. On a busy machine another owner's agents finished nothing for 67 s.

Who found it was not recorded.

**Cause.** Steps were served by owner in turn, but every hop was offered at once, and links and destinations serve offers in order. Each offer that was late was then probed again and again.

**Fix.** A place offers at most 256 small agents of one owner to one destination at a time, and fewer large ones (`place/src/leader/window.rs`). The others wait at the source. The same load then paused the other owner for 5 s.

**Test.** `an_owners_crowd_is_offered_a_few_at_a_time_and_all_of_it_arrives`, in `crates/place/tests/transcripts/sharing.rs`.

**Cost.** One owner moves at most 256 agents between two given places in each round trip, and 16 if they have over 60 KiB. The operator's agents are not limited.
