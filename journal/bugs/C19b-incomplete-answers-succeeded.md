# C19b. `batches`, `stuck`, `inspect` and `token revoke` exited 0 with an incomplete answer

**How it showed.** By going through every command with the rule that exit status 0 means a whole answer. With a home down, `batches --json` counted too few running launches, and exited 0. `token revoke` exited 0
while a cut-off node went on accepting the token. Both said so, but only to a script that read `unreachable` or standard error.

Who found it was not recorded.

**The cause.** These commands were exempt from the rule, because they must answer while places are down.

**The fix.** They still print what they have learnt. But the API adds an `error` to such an answer, as it does to a stream that ends early. The command then exits 1, and the Python client raises `Incomplete`, which has the answer.
An inspection is whole, whatever is silent, if its launch has ended, or if all its agents were found and none is in doubt. So that an election or a slow node does not fail a script, the clients look a second time, and repeat a revocation for 4 s.

Three commands that name what they could not reach still exit 0:

- `status`, because that is what it was asked. For a while `stuck` was exempt too, but it lacks the waits at a silent place, so its answer is not whole.
- `token create`, because a node that has not heard of a token sends its client to another.
- `place declare-lost`, whose work is to record the operator's word. If two places are dead, the recovery of the first waits for the second to be declared, so waiting or failing would stop the script that declares both. `results` waits for that recovery.

**The tests.** `look` and `says` in `cli/tests/cluster/inspect.rs` check the exit status against every answer. Also the revocations in `cli/tests/cluster/tokens.rs`, and
`test_an_unreachable_place_holds_up_only_those_who_go_there` in `python/tests/test_fixture.py`.

**The cost.** With a place or a node down, these commands take 2 to 4 s longer. A script that wants a partial answer must allow for status 1.
