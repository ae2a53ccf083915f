# BK6. A backup that gives up leaves an object

**How it showed.** After `--timeout` or Ctrl-C, the same command was refused with "is not empty".

**Found by** an independent tester (a model).

**Cause.** Writes that had been sent took effect after their deletes.

**Fix.** A write's request outlives its caller, and tidying up waits up to 10 s for the answers. The opposite race is closed too: if a delete had no answer, the claim stays, because that delete could hit the next backup. The command says so when it leaves something.

**Test.** `bucket::tests::a_backup_that_gives_up_during_a_write_can_be_repeated` and `the_prefix_stays_claimed_while_a_delete_may_be_on_its_way`.

**Cost.** Giving up takes up to 10 s longer at a slow store. A write that takes effect later still can leave an object. That harms no backup, but the repeat is refused.
