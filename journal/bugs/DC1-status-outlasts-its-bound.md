# DC1. `status` can take 6.5 s

**How it showed.** Three nodes of five were paused, and the other two 3.3 s into the command. It took 6.5 s in three runs of three, where the promise is 5 s. Release 0.4 takes 4.3 s.

**Found by** an independent tester (a model).

**Cause.** The warning about crowded replicas came with the fix of ZN2. It refreshed the map after the command's budget was spent, which takes up to 3 s.

**Fix.** The warning uses the map that the client has. Each answer names its node's version of the map, and the client fetches a newer one before it reads the answer. So that map is as new as the status.

**Test.** `prompt_status:silent-while-it-prints` in `tests/cases/`. It pauses the nodes while the command is blocked in printing, so it needs no race.
