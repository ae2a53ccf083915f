# TM14. In an SQL_ASCII database, `raise log` with bytes that are not UTF-8 failed its statement. With `array_nulls = off`, `None` in a list became `'NULL'`.

**Found by** an independent tester (a model).

**Cause.** The driver asks for all messages, to hear of notifications, and the server fails if it cannot encode one. It also relied on the default of `array_nulls`.

**Fix.** After an error of encoding in a database that is not UTF-8, the transaction runs once more without those messages. Each session sets `array_nulls`.

**Test.** `a_databases_encoding_and_settings_change_no_answer` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** That run stores a receipt even if it only reads.

**What is left.** By the source, such a message from a deferred trigger still fails the commit.
