# DA6. A tick that waits for its place starts after its owner's token is revoked

**How it showed.** An owner's tick came due while its `--place` was down. The operator revoked the owner's only token, and the nodes refused it. When the place returned, 11 s later, the batch was made and the job ran.
The manual says that ticks are skipped while the owner has no valid token. Release 0.4 runs it too, as did the build before the fix of [CD5](CD5-a-tick-starts-after-pause-or-delete.md). Before `finalize` it is now skipped.

**Found by** an independent tester (a model).

**Cause.** `Schedule::start` copies the token's tables and ceilings into the run's order. `decide`, in `crates/schedule/src/errand.rs`, gives leave without looking at `world.grant`. By the code, a token that is replaced by a narrower one meanwhile is ignored too.

**Fix.** A run that waits is a tick that waits, and `review_waiting` applies the same rules to it: without a token it is missed, and otherwise it takes the token's tables and is cut to its ceilings.
Both `advance` and `decide` call that, so the order is fixed only by the leave to make the batch. A restored cluster has no tokens yet, so nothing is missed there before `cluster resume`.

**Test.** `a_tick_that_waits_for_its_place_goes_by_the_token_of_the_moment_until_it_has_begun`, in `crates/schedule/src/tests.rs`, and `held_up_ticks:revoked-while-the-place-is-down` in `tests/cases/`. In its control the place serves.
