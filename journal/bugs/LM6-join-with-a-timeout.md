# LM6. `join(timeout=)` made a fan-out quadratic

**Who found it.** An independent tester (a model).

**How it showed.** Joining 40,000 ended children took time in proportion to the square of their number, but only with a timeout.

**The cause.** Only a plain `join` asked the home for the ends of the siblings too. So each timed one was a step, which saved the parent's whole image.

**The fix.** From format 16 on, a timed join asks for them in the same way.

**The test.** `joins_with_a_timeout_take_as_few_records_and_still_time_out`, in the transcripts.

**What it cost.** Two new variants in format 16.
