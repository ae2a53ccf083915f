# CC5. After `accept-loss`, a deleted schedule runs again, although two sound places know of the deletion.

**How it showed.** A schedule was deleted while one node of its keeper was down. The keeper's other two disks were then emptied, and it went on from the old copy. A tick had come due meanwhile.
The schedule made that tick, and stayed on for good. With no tick due, the keeper learns of the deletion from the copies at two other places, as it is meant to.
This takes two bad disks of one place. But the confirmed change had not gone with them, and neither the warning nor the guide says that a schedule can come back.

**Found by** an independent tester (a model).

**Cause.** `lead_schedules` in `crates/server/src/http/schedules/driver.rs` acts at once on what the keeper has, and `keep_copies` gathers the copies only a second later. A tick stores a revision from the time of day, which is above that of the deletion, so the old schedule then replaces the copies.
Only a stand-in must gather before it serves. By the code, a confirmed `pause` or `set` is lost in the same way.

**Test.** `taken_back:deleted-schedule-after-accept-loss` in `tests/cases/` fails. `taken_back:deleted-schedule-control` has the same loss with no tick due, and passes.
