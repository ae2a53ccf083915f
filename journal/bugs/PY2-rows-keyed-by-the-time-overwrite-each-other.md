# PY2. Rows that one step keys by the time overwrite each other.

A step wrote 50 rows under `time.time_ns()`, `datetime.now()` or `now()`. Four were left, with no error. Release 0.3 kept them all.

**Found by** an independent tester (a model).

**Cause.** [Decision 811](../decisions/811-a-clock-that-stands-still.md) made the clock stand still after a step's fourth reading, so that the step would stay within its ticket.

**Fix.** Each reading is a microsecond after the last. A step that outruns its ticket claims the span of its readings (`place/src/leader/spans.rs`), and tickets grow to what steps have needed. See [decision 1060](../decisions/1060-a-microsecond-for-each-reading.md).

**Test.** `transcripts/readings.rs`, and the simulator's `--auditors`.

**Cost.** A step that stamps 100,000 rows takes 0.1 s of its place's time, for which other steps that read the time wait. A new program's step that reads the time over 2,000,000 times and acts now fails.
