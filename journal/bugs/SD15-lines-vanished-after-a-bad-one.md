# SD15. A plan's lines vanished after a bad one

**How it showed.** A plan took 2,000 orders out of a table, and the fifth named an unknown depot. Four were launched, and 1,995 good ones were in neither the table nor the batch.

An independent tester (a model) found it.

**The cause.** The driver stopped at the first bad line, but the plan runs up to 32,768 lines ahead of it. The plan's output was then forgotten.

**The fix.** A bad line stops no other. Each becomes a launch of the plan's hidden batch, whose result has its text, and that batch stays for as long as the tick's. The first error is stored at two places before the plan's home drops the line. [Decision 1011](../decisions/1011-passes-over-a-plans-output.md) has the options.

**The tests.** `bad_lines_stop_no_others_and_are_kept_with_their_text_through_a_failover`, in `crates/cli/tests/cluster/schedules/plans.rs`. The model in `crates/model/src/schedule/` fails without the rule.

**What it cost.** A plan that yields bad lines for ever is no longer stopped by the first.
