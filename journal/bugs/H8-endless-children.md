# H8. One launch of endless loops stopped every other owner's long steps at its place.

**How it showed.** While 2,000 children each used up their fuel, another owner's agents finished nothing in 40 s.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** A place and a node each had one queue of long steps, in order of arrival.

**Fix.** Runnable and long steps are served by tenant in turn, and each tenant may have four long steps under way at a place. The node's
pool starts the task of the tenant with the fewest running, and has two spare threads for tenants with none. A cancel also stops a long
step that is running, at its next request or slice of fuel.

**Test.** In `crates/place/tests/transcripts/sharing.rs`: `endless_children_do_not_hold_up_another_owners_long_step` and
`a_cancel_ends_a_step_that_has_fuel_for_ever`. In `crates/server/src/pool.rs`:
`a_tenant_whose_tasks_fill_the_pool_does_not_hold_up_another`.

**Cost.** Up to two more long steps may hold memory at once. The launches of one tenant still share one queue.
