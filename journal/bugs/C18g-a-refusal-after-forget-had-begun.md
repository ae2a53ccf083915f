# C18g. `forget` was refused for a launcher, after an earlier try had freed outcomes

**How it showed.** A review of the fixes of C18e and C18f found it. A place went down in the last milliseconds of a `forget`, and a launcher began. The client tried again, and was told `still_running`, which means that nothing was freed. Most outcomes were gone.

**The cause.** Only the check for running launches knew of a batch that was partly forgotten. The checks for launchers did not.

**The fix.** If any home has forgotten the batch, `forget` no longer spares a launcher, and finishes. That launcher could not have added a launch anyway ([C18b](C18b-launch-into-a-half-forgotten-batch.md)).

**The test** is the case `clients:forget-is-not-refused-once-it-has-begun`. It depends on timing to reach that state, and says how often it did. Without the fix it failed 3 of 3 runs for us, and 4 of 8 for an independent reading.

**What it cost.** A refusal for a live launcher now asks every home, which caused [C18h](C18h-a-refusal-that-waited.md).
