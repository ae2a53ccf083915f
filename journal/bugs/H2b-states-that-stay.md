# H2b. A failed agent's whole state was dropped when its home had no memory left.

**How it showed.** An agent of 1 MB was cancelled while its home was full. Its report came, and said that its state had not been kept. A large result was dropped in the same way.

Who found it was not recorded.

**Cause.** A state could be stored only at the launch's home. The home had to read the letter, or the launch could never end and be forgotten.

**Fix.** The home reads such a letter without its states, and gives a refusal as its verdict. The source, which held the bytes already, then keeps them until the batch is
forgotten, and hands them over if it retires (`place/src/state/left.rs`). `inspect --full` follows the report to that place. A failure's letter therefore no longer waits for room, or gets its
launch stopped. The limit of 1 GiB on the states of a launch's children is gone too, since the account of memory bounds them.

**Test.** `a_state_that_its_home_has_no_room_for_stays_where_its_agent_ended` and the test after it, in `crates/place/tests/transcripts/room.rs`. The case `runaway:states_beyond_their_home`.

**Cost.** Such a state can be read only while the place that keeps it is up, and is lost with that place unless a replica [is salvaged](K8i-states-left-at-a-lost-place.md). It counts towards what the place can hand over when it retires.
Reports, states and inspect queries have new fields.
