# KN25. A database's password went in clear to whoever answered

**How it showed.** A stand-in declined TLS, asked for the password, and got it.

It was a known issue. An independent tester (a model) reproduced it.

**The cause.** The server chooses the method of login, and the driver took any.

**The fix.** That request is refused unless the server's certificate was verified, or the URL has `sslmode=disable` ([decision 534](../decisions/534-passwords-and-unproven-servers.md)).

**The tests.** `a_password_goes_in_clear_only_to_a_verified_server_unless_tls_is_disabled`, in `crates/cli/tests/cluster/passwords.rs`.

**What it cost.** A database that logs in by `password`, LDAP or PAM must be bound with `sslmode=verify-full` or a `ca`.
