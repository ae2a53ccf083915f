# P1h. After a home was lost, `output` could still have a hole, or be in the wrong order

**How it showed.** In three ways, each in a launch with two machines whose home was lost while a replica of it survived.

- `output` had a line that followed, through a row, from another agent's line in `output_after_gap`. No letter was lost. The fix of [P1g](P1g-a-hole-before-another-agents-line.md) caused this.
- `output` had a line that followed from the lost last letter of a child that had ended.
- Two agents printed 0 to 19 in turn, and `output` was `0 2 4 … 1 3 5 …`.

A review of the fix of P1g found them.

**Cause.** Letters do not say which letters of other machines they follow from, because agents can also share rows. P1g's fix guessed that from what the replica and the loss recovery showed.
The letters that had waited at the stand-in were also taken one machine after another.

**Fix.** One rule replaces the guesses: **a letter continues the restored output only if it is the next letter of the launch's only machine** (`continue_output`, in `place/src/home/launch.rs`).
The restored output is the replica's, or the stand-in's own if that covers more. Once the launch has a second machine, all later lines are in `output_after_gap`.
Those keep the order in which their letters arrived, and are no longer sorted by machine (`take_unread`).

**Tests.** In `transcripts/launches.rs`: `a_line_that_follows_from_another_agents_line_through_a_row_never_leaves_a_hole`, `the_lines_of_two_agents_are_not_sorted_by_agent_after_their_home_is_lost`, and
`output_goes_on_for_as_long_as_a_launch_has_one_machine`. The last replaces a test of P1g, which asked for the lines of several machines in `output`. Also the case `promises:order-after-a-loss`.

**Cost.** If a launch with several machines loses its home, the lines that the replica had not read are in `output_after_gap`, even if no line was lost. A launch's record, and each letter that waits in it, has one more counter.

**What is left** is [P1i](P1i-a-line-read-before-a-loss.md).
