# H8d. The long steps of several tenants together killed a small node.

**How it showed.** Six batches of agents each filled their default budget. A node of 3,000 MB ran four of those steps at once, and was killed.

Who found it was not recorded.

**Cause.** The two spare threads of [H8](H8-endless-children.md)'s fix came on top of what the host's memory allowed.

**Fix.** They now count against it (`server/src/memory_limit.rs`). With fewer threads it matters more who is next, so a tenant's waiting steps go to the back when one of its steps ends.

**Tests.** `the_steps_of_all_tenants_together_fit_their_host` in that file, and `tenants_take_turns_once_there_are_more_of_them_than_threads` in `crates/server/src/pool.rs`.

**Cost.** A host with under 2.9 GB runs one long step at a time for a lone tenant, where it ran two.
