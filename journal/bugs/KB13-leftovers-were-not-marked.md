# KB13. Leftovers could come from a step that never took effect, and did not say so.

**How it showed.** It was read from the code, in a review of the known issues (by a model).

**The cause.** [A report's mark](../decisions/852-unconfirmed-states.md) is in its traceback, and a leftover has none. Messages, results and output from a replica's last entries had the same fault as states.

**The fix.** Every leftover that only a replica of a lost place had is `unconfirmed`. The home sends those apart from the outcome's own, so nothing new is stored, and what earlier releases kept is marked too.

**The test.** `only_what_a_lost_replica_has_brought_is_unconfirmed` in `place/tests/transcripts/leftovers.rs`.

**What it cost.** Some are marked that did take effect. While a node of 0.4 leads the home, a salvaged message can still lack the mark.
