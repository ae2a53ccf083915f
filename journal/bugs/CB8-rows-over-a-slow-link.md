# CB8. A query whose rows outlast the timeout on their way is tried for ever

A query read 1 MB over a link of 2 Mbit/s that lost nothing, with a `timeout` of 2 s. After 80 s it had given neither its rows nor the promised 57014, and a variant that counted its runs had had 18. With the default of 30 s, 8 MB over that link would do the same, which is half of what a transaction may read.

**Found by** an independent tester (a model).

**Cause.** `in_time` in `outside/src/postgres/server.rs` gives up a second after the timeout, although bytes are arriving, and calls the connection lost. `abandon` in `transaction.rs` then asks whether the statement is overdue. It is not, since the server has finished or waits for its client. So the attempt counts as a fault that may pass, and nothing bounds the repeats, as `flaws.rs` does for HTTP.

**Test.** `sql_errors:rows-over-a-slow-link` in `tests/cases/`. Its control reads 300 KB over the same link. `rows_that_take_longer_than_the_timeout_to_arrive_end_their_call`, in `crates/cli/tests/cluster/sessions.rs`, shows it too.

**Fix.** A program's statement is given up only after a whole timeout in which no part of a request or of a row has moved.

**Cost.** A link that fails in the middle of the rows is noticed a timeout after the last of them.
