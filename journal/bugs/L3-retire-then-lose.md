# L3. `place retire` and `place declare-lost` waited for each other for ever

**How it showed.** A retiring place held a letter for a home that was down. After that home was declared lost, neither the retirement nor the loss recovery ended.

An independent review of places reported this bug before the round of fixes.

**Cause.** The frozen place waited for the stand-in to accept the letter. The stand-in exists only from the phase `Watch` on, and that phase waited for the handover.

**Fix.** A loss calls the handover off ([K9](K9-handover-can-be-called-off.md)), so loss recovery never waits for one.

**Test.** `a_handover_that_waits_for_a_place_ends_when_that_place_is_lost`, in `sim/src/regressions/handovers.rs`.

**Cost.** See K9.
