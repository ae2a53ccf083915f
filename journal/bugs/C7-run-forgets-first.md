# C7. `waypoint run` forgot its batch before it had shown the outcome.

**How it showed.** With standard output on a full disk, `run` exited 1 and the result was gone. After any failure, `inspect --full` found no batch, so
all but the first 400 bytes of each variable were lost.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** The command forgot the batch first and printed afterwards, whatever the outcome was.

**Fix.** It prints first, and forgets the batch only if that succeeded and no agent failed. In every other case, Ctrl-C included, it keeps the batch
and names it.

**Test.** `run_forgets_its_batch_only_when_all_of_it_has_been_shown` in `crates/cli/tests/cluster/agents.rs`.

**Cost.** The batches of failed and interrupted runs stay until somebody forgets them.
