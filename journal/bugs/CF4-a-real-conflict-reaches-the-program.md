# CF4. A real conflict reaches the program

Another client updated one row for 70 s. A block that reads and then updates that row failed its agent with `SqlError` 40001 after 60 s. The database had the extension `dblink`, which nothing used. Without it, or with release 0.4, the block waits and commits. The binding's `timeout` was 5 s. With the default it would take five minutes.

The reference says that a block runs again after a serialization failure, and that "the program cannot observe that". It excepts only an error that the transaction "may have brought on itself".

**Found by** an independent tester (a model). [CN10e](CN10e-conflicts-and-crashes-of-its-own-making.md) names it as a cost, but neither the known issues nor the changelog does.

**Cause.** `always_raises` in `outside/src/postgres/transaction.rs` counts every conflict if `has_links()`. That only says that the role may call `dblink_get_connections`, as every role may by default.

**Test.** `contention:rush-beside-dblink` in `tests/cases/`. Its control has another extension.

**Fix.** Once conflicts have lasted for ten timeouts, the driver asks the catalog for all that leads to `dblink`: functions, views, triggers, defaults, policies, partitions and cascades (`postgres/links.rs`). The conflict is raised only if the transaction's statements or parameters name one of those. A first fix asked only whether anything in the database led there, so an unrelated trigger brought the bug back. The case now has such a trigger. `a_transaction_that_always_conflicts_with_itself_gets_the_error` reaches `dblink` through a view, a trigger and two functions.

**Cost, and what is left.** A new connection for each conflict after that time. Real conflicts still reach a transaction that names such an object, or whose role may not read the catalogs.

**A bound for all other ways.** A self-conflict through SQL that is kept in a table was still tried for ever, and no catalog can show every such way. So any conflicts now reach the program once they have gone on, with no break, for fifty timeouts and at least five minutes.
That is 25 minutes by default, and it also ends a real conflict that lasts so long. `conflicts_of_any_cause_end_after_fifty_timeouts`, in `postgres/server.rs`, is the test. On a real node with a `timeout` of 3 s, such a block got 40001 after 303 s.
