# KN25b. A password went in clear to whoever listened on a loopback port

**How it showed.** A stand-in on 127.0.0.1 declined TLS, asked for the password, and got it. [The first fix](KN25-a-password-for-any-server.md) had stopped that.

An independent tester (a model) found it.

**The cause.** Release 0.4 stored a binding to a local server without TLS as `sslmode=disable`, which is also the user's word that a login in clear is allowed. The test was changed to expect that.

**The fix.** Such a binding is stored as `sslmode=prefer`. The request for a clear password is refused anywhere in the login, and not only as the first message.

**The tests.** `a_password_goes_in_clear_only_to_a_verified_server_unless_tls_is_disabled`, in `crates/cli/tests/cluster/passwords.rs`, expects the refusal again.

**What it cost.** A local database that logs in by `password`, LDAP or PAM needs `sslmode=disable` in its URL. A binding that 0.4 stored looks like one whose user wrote that, so it is safe only once it is bound again.
