# K9. Losing a successor also gave up the retiring place, whose disks were sound

**How it showed.** A place had begun to retire when its successor's nodes died. After `declare-lost` of the successor, 0 of the retiring place's 20 results survived.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**Cause.** A handover could not be undone. The retiring place gave its state away, and the successor acted on it at once. So the map had to assume the worst.

**Fix.** The handover is now a two-phase commit that the map decides (`place/src/state/retire.rs`). The retiring place sends a copy and keeps its own. The successor stores the copy, and acts on it
only once the map says that the place has retired. Declaring a place lost calls the attempt off, and the coordinator thaws every retiring place that the map does not show as handing over.

**Tests.** `a_place_keeps_everything_if_its_handover_is_called_off_after_it_has_arrived` in `transcripts/retirement.rs`, and `sim/src/regressions/handovers.rs`.

**Cost.** A retirement takes one more round trip, and a timeout that falls due during it fires only when it is over. The formats of records and packets change.
