# P1c. What children had returned was thrown away when `main` was lost

**How it showed.** In transcripts. A child changed a row and returned what it had found, and its home stored the value. `main` was then lost with another place, or stopped by the loss of the home, before it could
`join` the child. The outcome did not mention the child, so the value was nowhere, although no disk that held it had been lost.

Who found it was not recorded.

**Cause.** [P1](P1-result-after-a-gap.md) kept only the values in letters that came after a lost one. A value that the home had read in order was kept for `join` alone.

**Fix.** If `main` ends as `PlaceLost`, each child that had returned gets a report of the type `Cancelled`, with its value as `result` (`Launch::returned_children`). A replica of a lost home salvages these values too.

The command also showed such a value under "When the launch was made". It now says "When it returned".

**Tests.** `what_a_child_returned_is_reported_if_main_is_lost` and the test after it, in `transcripts/launches.rs`.

**Cost.** The home cannot know which values `main` had been given, so children that were joined are reported too. The values stay until the batch is forgotten. The format of states changes.
