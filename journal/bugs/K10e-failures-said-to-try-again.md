# K10e. After two losses, `batches --failures` said to try again

**How it showed.** Two places were lost together. For each batch of that time, the command said that they had not answered, and to try again, which could never help.

Who found it was not recorded.

**Cause.** A stand-in that may lack launches was counted among the places that were silent.

**Fix.** Unless a place really is silent, the error is `place_lost`, with the same advice as from `results`.

**Test.** `two_places_are_lost_together_and_every_launch_is_accounted_for`, in `cluster/lost.rs`.

**Cost.** None.
