# ST5. A node that restarted around a deletion kept the space.

**How it showed.** Its store still had 120 MB after 100 s, when the others had none.

**Found by** an independent tester (a model).

**Cause.** A purge is due when the live size has fallen from its peak, and the peak began at 0 after a start.

**Fix.** It begins at the store's size.

**Test.** `damage:restart-around-a-deletion`.

**Cost.** Rows that compress well are purged only once the live ones are smaller than the whole store.
