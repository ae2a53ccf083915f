# KN12b. Another input with the same first id stood for an unfinished launcher

**How it showed.** A launcher failed after `first` and `north`. After a launch of `first` and `south`, `results --wait` exited 0.

**Found by** a review of the fix of [KN12](KN12-a-shorter-repeat.md).

**Cause.** Only the first id and the number of launches were compared.

**Fix.** Launchers give a fingerprint of the ids that they have read, and a repeat compares it with its own ([entry 720](../decisions/720-fingerprints-of-inputs.md)). It needs format 14.

**Test.** `answers:other-input-with-the-same-first-id`, and in `python/tests/test_answers.py`, `test_another_input_with_the_same_first_id_repeats_no_launcher` and `test_a_killed_launcher_is_compared_by_all_that_it_has_launched`.

**Cost.** 27 bytes more wherever a launcher's name is stored, and a hash for each launch. A repeat keeps 8 bytes for each launch, and at its end waits up to 5 s for a place that is down. None of it was timed.
