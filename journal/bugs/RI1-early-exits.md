# RI1. `rotate-certificates finish` and `upgrade finalize` exited 0 too early.

**How it showed.** `finish` succeeded while nodes ran with old certificates, which shut clients out. `finalize` succeeded beside a node that was down, if the others had no newer format.

**Found by** an independent tester (a model).

**Cause.** `finish` looked only at files. `finalize` checked the nodes only if it had a format to raise.

**Fix.** `finish` first shakes hands with every node, trusting only the new authority. `finalize` always checks.

**Test.** `a_rotation_or_an_upgrade_does_not_end_without_every_node`.

**Cost.** Both need every node up. `finish` also accepts a cluster whose hosts all refuse the connection, since no node runs there.
