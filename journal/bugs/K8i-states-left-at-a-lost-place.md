# K8i. A state that was left at a lost place was not salvaged

**How it showed.** In a transcript, an agent failed while its home was full, so its whole state [stayed where it was](H2b-states-that-stay.md). That place was declared lost. One replica survived with the state, but `inspect --full` could no longer find it.

Who found it was not recorded.

**Cause.** Salvage sent only outcomes and live agents.

**Fix.** It also sends these states to the stand-in, which is where a report's reader already looks for them. A replica may not have heard that the home refused a state, so the states in its unsettled letters are sent too (`place/src/state/left.rs`).

**Test.** `a_state_that_was_left_at_a_lost_place_is_salvaged`, in `transcripts/room.rs`, which was expected to fail. It now reads the state back, from either kind of replica.

**Cost.** The stand-in takes the states whether or not it has room, and keeps them until the batch is forgotten. That includes the states in unsettled letters that the home did take. The formats of records and packets change.
