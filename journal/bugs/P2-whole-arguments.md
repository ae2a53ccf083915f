# P2. When a home was lost, the arguments that were all that was left of a launch were cut to 1,000 bytes

**How it showed.** `inspect --full` gave 1,003 of 2,014 bytes.

The independent check of the promises found this bug before the round of fixes.

**Cause.** A claim kept only the part of the arguments that a short report shows. A rebuilt launch record also lacked the program, without which no whole state was saved.

**Fix.** Claims, and what places tell each other of launches, carry the whole arguments. Letters are divided by size and not by count. A state that is only text needs no program.

**Test.** `a_launch_is_reported_with_all_its_arguments_whichever_one_place_knew_of_it`, in `transcripts/launches.rs`.

**Cost.** A registrar keeps each launch's whole arguments until the batch is forgotten.
