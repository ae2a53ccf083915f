# TC6. `place retire --drop-tables` exited 0 and saved nothing.

**How it showed.** An API request with `drop_tables` had come before it, and the last agent's rows were gone. [KN9](KN9-rows-dropped-unseen.md) is that request by itself.

**Found by** an independent tester (a model).

**Cause.** The flag in the map could not be taken back, and skipped the stage `saving`.

**Fix.** `save_tables` clears the flag, or fails if the handover has begun.

**Test.** `what_the_last_agent_writes_is_saved_and_can_be_loaded_elsewhere` in `crates/cli/tests/cluster/saved_tables.rs`.

**Cost.** None.
