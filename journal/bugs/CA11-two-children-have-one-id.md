# CA11. Two children had one id.

**How it showed.** Children 17,502 and 25,573 of a `main` failed at different places. `results` called both `eb006c09`, and `history --agent` gave the first one's visits as complete.

**Found by** an independent tester (a model).

**Cause.** An id has 32 bits of a hash, and the home took the first agent that had them.

**Fix.** An answer that names two such agents gives each sixteen digits, and requests take either form (`server/src/http/agent_ids.rs`). `history` first asks the home for every agent with the eight digits. If there are several, it exits 2 and names their long ids.
Sixteen digits for all would have changed every stored outcome's text at the upgrade, and no longer matched the `repr` of a handle.

**Tests.** `agent_ids:children-with-one-id` in `tests/cases/`, the unit test of that file, and `the_home_finds_an_agent_by_its_tag_…` in `place/tests/transcripts/finding.rs`.

**Cost.** `history --agent` reads a running launch's reports twice. It tells such agents apart only in format 16.
