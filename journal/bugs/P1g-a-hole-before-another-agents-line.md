# P1g. After a home was lost, `output` could have a hole before another agent's line

**How it showed.** `main` printed `ordered 1` and sent a message, and a child received it and printed `confirmed 1`. The home was lost, and its surviving replica lacked `main`'s letter.
`output` had the child's line without `main`'s, and there was no `output_after_gap`.

A review of the fix of [P1f](P1f-a-gap-where-no-line-was-lost.md) found it.

**Cause.** That fix let each machine's next letter continue `output`, whatever had become of the other machines' letters. That brought [P1e](P1e-a-hole-in-the-output.md) back, across agents.

**Fix.** A letter does not continue `output` if it may follow from a letter of another machine that is missing there (`continue_output`, in `place/src/home/launch.rs`). There are two such cases:

- The machine has waited at its home, and the replica does not show what woke it. This covers a sender that was lost too, and so has left no sign of its letter.
- Loss recovery finds that some letter is neither in the replica nor at the stand-in. This covers agents that share a table.

Neither applies to a launch with one machine. We also found a remnant of P1f: the lines of a child that was born after the replica's last entry always came after the gap. They now continue `output` if its parent's letter does.

[P1h](P1h-one-rule-for-restored-output.md) has since replaced all this, and the second test below, with one rule.

**Tests.** `a_line_that_may_follow_from_another_agents_lost_line_comes_after_the_gap` and `output_goes_on_if_no_line_can_follow_from_a_lost_one`, in `transcripts/launches.rs`, and the case `promises:hole-before-another-agents-line`.

**Cost.** One more flag for each machine in a salvaged launch's record. If the replica is behind, a line may be in `output_after_gap` although it did not depend on anything that was lost.
If an agent is lost with its last letter, and another has learned of its work only through a table, nothing shows the gap, as before. The outcome has `output_incomplete`.
