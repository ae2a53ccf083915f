# CD2. Two dead nodes stop every schedule, although the keeper serves.

**How it showed.** A cluster had five nodes and 100 places, and so registries. The keeper and a schedule's place were on n0, n1 and n2. With n3 and n4 dead, no tick ran in 20 s, and `schedule pause` hung.
Most places still served. Release 0.4 ran 14 ticks, and so does this one with n2 and n4 dead. A batch that avoids the places which are offline is promised to work, and a change needs only "a second place".

**Found by** an independent tester (a model).

**Cause.** `places_for_copies` in `crates/server/src/http/schedules/store.rs` keeps only the places that share at most one node with the keeper, if there are any. `spread_schedule` asks no others, even if all of those are silent.
Among five nodes, each such place has both n3 and n4. [Decision 1012](../decisions/1012-clocks-and-copies-of-schedules.md) meant that any place will do.

**Fix.** The places that are apart from the keeper still come first. If none has answered in 2 s, or all have refused, the others are asked too, beginning with those that have the keeper's own nodes, which serve whenever it does.
The keepers of copies are then noted as silent, and later changes wait only 0.5 s. Asking a close place from the start was rejected: it would win the race, and a confirmed change would be lost with the keeper.

**Cost.** A change that is confirmed in such an outage can be lost with the keeper, until the driver has reached a place that is apart.

**Test.** `every_place_may_take_a_copy_and_the_first_fallback_serves_when_the_keeper_does`, in `store.rs`, checks the choice of places but not the timing.

`waiting_ticks:the-other-two-nodes-are-down` in `tests/cases/` failed, and now holds. In six runs, 3 to 11 ticks ran in the 20 s. The others waited: 9 of the 30 registries are down in that scene, and a batch needs its own.
