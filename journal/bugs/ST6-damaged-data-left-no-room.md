# ST6. Damaged data that was set aside left no room for the repair

**How it showed.** On a disk that was over half full, a node that had found damage stayed short of disk, and `status --wait-healthy` did not return.

**Found by** an independent tester (a model).

**Cause.** `damaged-N/` was kept until the operator deleted it.

**Fix.** The node empties it if the room is needed, once every other replica of its groups is up and has recovered. Data that was set aside for a missing `identity.json`, or as a second history, is kept, because no peer may have it.

**Test.** `damage:store-on-a-crowded-disk` and `damage:log-on-a-crowded-disk`.

**Cost.** On such a disk, the damaged files cannot be examined afterwards.
