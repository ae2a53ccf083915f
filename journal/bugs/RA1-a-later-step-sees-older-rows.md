# RA1. A later step sees older rows.

Sellers raised a counter and never read the time. Auditors read `now()` and the counter, and wrote nothing. Sorted by time, their counts went down.

**Found by** an independent tester (a model).

**Cause.** A step that writes nothing is not checked at the gate, unless a *writer* with an earlier time has been recorded since its copy was made. In a series or a convoy, a reader sees a write that is not recorded yet. A later reader with an older copy then passed unchecked.

**Fix.** `note_times` also marks a timed reader that ran in a series or a convoy. Only such a reader can see beyond its copy. The exemption stays, or every long report that logs a line would lock out writers.

**Test.** `transcripts/timed_readers.rs`: `a_later_reader_sees_the_untimed_write_that_an_earlier_one_saw_in_a_convoy`, and the simulator's `--auditors`.

**Cost.** Such a later reader runs again if a row that it read has changed.
