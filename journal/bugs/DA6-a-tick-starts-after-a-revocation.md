# DA6. A tick that waits for its place starts after its owner's token is revoked

**How it showed.** An owner's tick came due while its `--place` was down. The operator revoked the owner's only token, and the nodes refused it. When the place returned, 11 s later, the batch was made and the job ran.
The manual says that ticks are skipped while the owner has no valid token. Release 0.4 runs it too, as did the build before the fix of [CD5](CD5-a-tick-starts-after-pause-or-delete.md). Before `finalize` it is now skipped.

**Found by** an independent tester (a model).

**Cause.** `Schedule::start` copies the token's tables and ceilings into the run's order. `decide`, in `crates/schedule/src/errand.rs`, gives leave without looking at `world.grant`. By the code, a token that is replaced by a narrower one meanwhile is ignored too.

**Test.** `held_up_ticks:revoked-while-the-place-is-down` in `tests/cases/`. In its control the place serves.
