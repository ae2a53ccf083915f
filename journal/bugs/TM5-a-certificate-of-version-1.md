# TM5. A database with a certificate of X.509 version 1 could not be bound, even without verification.

**Found by** an independent tester (a model).

**Cause.** rustls's check of the handshake's signature parses the certificate by the web's rules.

**Fix.** The signature is checked with the bare key.

**Test.** `the_certificates_that_postgresqls_manual_makes_are_checked_as_psql_does` in `crates/cli/tests/cluster/passwords.rs`.

**Cost.** None.

**What is left.** Such a certificate cannot be verified through its authority. Give the certificate itself as `ca`.
