# CB8. A query whose rows outlast the timeout on their way is tried for ever

**This is open.** A query read 1 MB over a link of 2 Mbit/s that lost nothing, with a `timeout` of 2 s. After 80 s it had given neither its rows nor the promised 57014, and a variant that counted its runs had had 18. With the default of 30 s, 8 MB over that link would do the same, which is half of what a transaction may read.

**Found by** an independent tester (a model).

**Cause.** `in_time` in `outside/src/postgres/server.rs` gives up a second after the timeout, although bytes are arriving, and calls the connection lost. `abandon` in `transaction.rs` then asks whether the statement is overdue. It is not, since the server has finished or waits for its client. So the attempt counts as a fault that may pass, and nothing bounds the repeats, as `flaws.rs` does for HTTP.

**Test.** `sql_errors:rows-over-a-slow-link` in `tests/cases/`. Its control reads 300 KB over the same link.
