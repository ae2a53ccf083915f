# CO3. The console said "Cancelled." of a launch that was done

**How it showed.** It was found by an independent tester (a model). Cancel was pressed, the launch ended, and then Yes was pressed.

**The cause.** The question outlived the launch. The API accepts a cancel that comes too late, and the page took that to mean that the launch had been stopped.

**The fix.** The question is withdrawn when the launch ends. After a cancel the page reads the launch, and says how it ended. If it has not ended, or for a batch, the page says that whatever had not ended is cancelled.

**The tests** are `test_a_question_is_withdrawn_when_its_launch_ends` and `test_a_cancel_that_comes_too_late_says_so`, in `tests/console/test_misleading.py`.

**What it cost.** One more request after a launch is cancelled.
