# LM8. After a few thousand forgotten batches, no launch was ever accepted again

**Who found it.** An independent tester (a model).

**How it showed.** After 4,100 batches with UUIDs as names had been forgotten, an empty cluster of 600 places refused every launch.

**The cause.** Every place keeps every forgotten name, and those counted as work under way.

**The fix.** They no longer count as work, in any format. From format 16 on they are in the store ([decision 1021](../decisions/1021-shelves.md)).

**The test.** `kept_and_forgotten_batches_leave_the_header_from_format_16_on`, in the transcripts.

**What it cost.** A launch may read the store to learn that its batch is not forgotten. A place remembers the last eight such answers.

**What is left.** A new place, or one that was long offline, is still sent all the names in one letter. A lost registry sends that letter to every place.
