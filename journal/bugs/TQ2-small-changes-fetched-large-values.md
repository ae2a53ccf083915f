# TQ2, TQ3. Small changes fetched large values with no bound.

**How it showed.** A node of 1 GiB was killed for memory when the children of 200 launches ended, whose `main` had returned 4 MB each (TQ2). So it was when 60 launches were killed, each with 12 MB of unreceived messages (TQ3).

**Found by** an independent tester (a model).

**Cause.** The result is in the launch's record, and the messages move there when their receiver ends. A record of a few kilobytes did that for dozens of launches, and only its own size counted.

**Fix.** What a change fetches counts as part of its record ([711](../decisions/711-weighing-what-a-change-fetches.md)).

**Test.** The two tests of fetching in `crates/place/tests/transcripts/loads.rs`.

**Cost.** A leader adds up the sizes of its collections after each change that is not part of a hop. It was not measured.
