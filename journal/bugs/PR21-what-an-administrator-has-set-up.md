# PR21. The driver overrode or ignored what a database's administrator had set up.

**Found by** independent testers (models). The tests are in `database_setups.rs`, `sessions.rs`, `attempts.rs` and `passwords.rs` in `crates/cli/tests/cluster/`.

| | cause | fix |
|---|---|---|
| PR21 | pgbouncer applies `client_encoding` with `set`, which the reset took back. | The reset sets it. A statement that changes it is refused, by the server's own report. |
| PR26 | Each transaction began with `read write`, to undo a read-only default of the driver's own. | Both have gone: a statement runs only once its `begin` is answered. A 25006 is tried once more on a new session, because an old one keeps its default. |
| TG10 | A place guessed from the others whether an empty database was new. | Only the operator's commands create the schema. |
| PR33 | The schema's table joined a publication. | It is created in a transaction, which is rolled back if `pg_publication_tables` then lists it. |
| TS21 | With no `sslmode`, any certificate was accepted. | The mode is written into the URL when it is bound, so stored bindings keep their meaning. |
| PR24 | All hosts shared five seconds. | Each address has its own. |
| PR32 | The parser's error was dropped. | libpq's options are translated, or refused by name. |

**What is left.** A fence still begins with `read write`. Without that, a role that is read-only by default could not even read after a change of leader, as it can today.
