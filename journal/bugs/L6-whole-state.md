# L6. The whole state of a failed agent lacked whatever no named variable showed.

**How it showed.** An agent that failed inside `[audit(p) for p in places()]` had none of its findings in `inspect --full`, which called the
state complete. The same was true of a closure's variables, a result that was not JSON, and the object of a server.

An independent review of places reported this bug before the round of fixes.

**Cause.** Only the named variables of the program's own frames were saved, and `repr` does not look inside functions, generators or
classes. A server that was stopped with its launch got no report.

**Fix.** Every slot of every frame is saved, the library's too, with the operands that a handler dropped and the frames that earlier
exceptions of the chain left. When the state is shown, `agent/held.rs` walks all that it reaches, and lists each value that no variable's
text shows. A server is reported unless its launch simply ended.

**Test.** In `crates/place/tests/transcripts/`: `the_whole_state_has_what_no_variable_shows` and
`a_short_report_shows_a_result_that_is_not_json_and_the_object_of_a_server`.

**Cost.** The format of saved frames has changed. A failed or cancelled launch has one more report for each of its servers. Frames that an
exception has left survive a collection while it is being handled, if the budget has room.
