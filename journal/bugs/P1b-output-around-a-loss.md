# P1b. Output was dropped if its agent then waited for a lost home, and `run` skipped or tore the output that survived

**How it showed.** An agent at a healthy place printed a line and called `receive()` while its home was down. After the loss its outcome had no output. By reading: a client that followed a launch
applied its position in the lost home's output to the stand-in's, which has gaps.

Who found it was not recorded.

**Cause.** The fence dropped every letter that ended in a wait, because the lost home may already have acted on its messages. The client knew only how many bytes it had read.

**Fix.** Such a letter is sent again with `Post::Interrupted` in place of the wait. The stand-in counts it as lost, as before, but keeps its output and its reports.
The client compares the outcome's output with what it has read, and passes on the lines that are new.

**Tests.** `what_an_agent_printed_before_it_waited_for_a_lost_home_is_kept` in `transcripts/launches.rs`, and `output_that_survives_a_lost_home_is_neither_skipped_nor_torn` in `client/src/batch.rs`.
The simulator checks surviving output again: no line is torn or repeated, and those of `main` keep their order.

**Cost.** Letters have one more kind of post. A client that follows a launch keeps its output in memory.
