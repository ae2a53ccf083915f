# L5. When a launch's home was lost, its children at healthy places were stopped with no report

**How it showed.** Two children slept at other places when their home was declared lost. The outcome had `"failures": []`.

An independent review of places reported this bug before the round of fixes.

**Cause.** The rebuilt launch record had never heard of their births. It dropped their reports, or had ended before they came.

**Fix.** After letters are lost, any sign of an agent makes it a member of the launch: being seen alive, a stranded copy, or the letter in which it ends. The launch then waits for its report.

**Test.** `children_whose_births_were_lost_with_their_home_are_reported_with_what_they_held`, in `transcripts/launches.rs`.

**Cost.** Such a launch ends about a second later, when its children have stopped.

**A change to its case.** `places:children-outlive-their-home` gives up a place that still serves, so it has passed `--force` since [K8](K8-salvage.md). What it requires is unchanged.
