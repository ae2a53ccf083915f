# KN28. A backup held the secrets of bound services.

**How it showed.** A bearer token was in clear in a backup, and a cluster made from that backup alone called the service with it. A review added that the copy in `restore/` could be left behind.

**Found by** an independent tester (a model).

**Cause.** Bindings are part of a place's state, which a backup copied whole. `restore/` was deleted after the ticket, and only if `cluster.json` still said that the cluster was loading.

**Fix.** A replica blanks such bindings as it serves its copy ([decision 620](../decisions/620-blank-bindings.md)). The ticket says whether there is a `restore/`, and is deleted after it.

**Test.** `rights:backup-holds-no-secret`, `only_a_bare_address_goes_into_a_backup`, and `a_restore_of_either_side_stops_all_transactions_until_the_operator_accepts_it`, which now binds again. `a_loaded_backup_is_deleted_whatever_the_recorded_map_says` covers `restore/`.

**Cost.** A restore has one more step. Earlier backups keep their secrets.
