# CD2. Two dead nodes stop every schedule, although the keeper serves.

**How it showed.** A cluster had five nodes and 100 places, and so registries. The keeper and a schedule's place were on n0, n1 and n2. With n3 and n4 dead, no tick ran in 20 s, and `schedule pause` hung.
Most places still served. Release 0.4 ran 14 ticks, and so does this one with n2 and n4 dead. A batch that avoids the places which are offline is promised to work, and a change needs only "a second place".

**Found by** an independent tester (a model).

**Cause.** `places_for_copies` in `crates/server/src/http/schedules/store.rs` keeps only the places that share at most one node with the keeper, if there are any. `spread_schedule` asks no others, even if all of those are silent.
Among five nodes, each such place has both n3 and n4. [Decision 1012](../decisions/1012-clocks-and-copies-of-schedules.md) meant that any place will do.

**Test.** `waiting_ticks:the-other-two-nodes-are-down` in `tests/cases/` fails. `waiting_ticks:two-nodes-control` passes.
