# CL6. After a try with no answer, `place_lost` was reported as `unavailable`.

**How it showed.** Three runs of the fault harness broke `Progress`: a launch at a lost place ended with "do not count on this refusal".

**Found by** a test.

**Cause.** The clients report a refusal as doubtful if an earlier try may yet take effect. Their list of refusals that hold for good lacked `place_lost`.

**Fix.** Both clients list it. `no_such_launch` stays doubtful, since a late `cancel` may meet a later launch, so the harness now sends such a `cancel` again.

**Test.** The stages `harness-1` to `harness-3` of CI.

**Cost.** None.
