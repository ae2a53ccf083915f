# CC8. After a panel is lost, the readers of a finished tick wait for ever.

**How it showed.** Twenty ticks had ended, and were read with exit 0. Two nodes died, and the six registries of one panel were declared lost. No place was lost.
`results --wait` for the ticks of that panel then printed every outcome, and waited with no message. `batches` showed them as `launching`, `schedule show` as `done`, and `forget` refused them. `close` mends each one.
It takes no panel. With five nodes and 60 places, two dead nodes did the same to 6 of 20 ticks.

**Found by** an independent tester (a model).

**Cause.** Only a batch's three keepers know that a launcher has finished, and a panel has all three on the same nodes. So do places that are 20 apart on five nodes. The homes know only that it began.
An ordinary launcher is then found silent after 8 s. A plan's launcher never is (`is_running_plan` in `crates/place/src/launchers/mod.rs`), and the driver reports a tick's end only once.

**Test.** `lost_ticks:finished-ticks-after-a-panel-is-lost` and `lost_ticks:finished-ticks-after-two-nodes-die` in `tests/cases/` fail. `lost_ticks:finished-ticks-control` loses nothing, and passes.
