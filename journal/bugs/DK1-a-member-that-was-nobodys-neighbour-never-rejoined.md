# DK1. A member that was nobody's neighbour never rejoined

**How it showed.** A node without replicas was cut off while the three others were replaced. After the link healed, it stayed down for ever. The same happened to the three nodes of a whole place.

**Found by** an independent tester (a model).

**Cause.** It knew only nodes that were gone. The map was sent unasked only to neighbours, and to nodes that were marked as down, which only neighbours can report.

**Fix.** The coordinator also sends the map, in turn, to each member that is older than all the living replicas of the metadata group. Every other member knows one of those, and polls it. See [decision 1051](../decisions/1051-which-witnesses-are-awaited.md).

**Test.** Two scripts in `crates/sim/src/regressions/absences.rs`.

**Cost.** One map every 3 s from the coordinator, in a cluster that has such members.
