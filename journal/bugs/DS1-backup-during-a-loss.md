# DS1. A backup that overlapped `declare-lost` verified, but its restored cluster never recovered.

**How it showed.** `results` never ended, and about half of all new launches were never acknowledged.

**Found by** an independent tester (a model).

**Cause.** What may overlap a backup was checked only when it began, and `restored_on` dropped every field that it did not name.

**Fix.** One function has the rule. It is checked after every edit of the map, and ends a backup that is not cut yet, so the command begins again. `restored_on` names every field, and keeps a loss recovery or an audit that an older backup has.

**Test.** `whatever_keeps_a_backup_from_beginning_ends_one_that_is_not_cut` in `crates/map/src/backup.rs`.

**Cost.** None.
