# DN6. A deadline in a slow trigger stopped a whole database

**How it showed.** An insert whose deferred trigger never ended had `deadline=1`. Neither it nor another launch's `select 1` ever ended.

An independent tester (a model) found it.

**The cause.** The driver gave up a commit that nobody wanted before it had cancelled its triggers. The fence then waited for that commit's slot, and spared it because it was at work.

**The fix.** The driver cancels the triggers first. A fence ends any commit of its slots that has been at work for longer than the timeout, which covers a dead node and a trigger that catches the cancel.

**The tests.** `an_abandoned_commit_whose_trigger_never_ends_holds_up_no_other_call`, in `crates/cli/tests/cluster/deadlines.rs`.

**What it cost.** Nothing.
