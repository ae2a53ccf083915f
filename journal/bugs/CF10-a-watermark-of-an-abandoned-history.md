# CF10. A watermark of an abandoned history held up every later start

**How it showed.** In the simulator, a node's watermark named a later map than the cluster had. Long after its map had been confirmed, it rebooted beside an excluded node, and never recovered.
For the same reason it would admit no owner after a restart while the metadata group was down.

**Found by** an independent tester (a model), who [read it from the code](CF-leads.md).

**Cause.** The watermark went back to the confirmed map only if the node had lost entries too. A history can be longer in its maps alone.

**Fix.** It goes back whenever the metadata group confirms an earlier map.

**Test.** `a_watermark_of_an_abandoned_history_does_not_hold_up_later_reboots` in `crates/sim/src/regressions/restores.rs`.

**Cost.** None.
