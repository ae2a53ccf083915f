# TM6. A self-signed certificate from `openssl req -x509` was refused as `ca`, so a `password` login over TLS could not be bound. `verify-ca` also checked the name, and `channel_binding=require` always failed.

**Found by** an independent tester (a model).

**Cause.** webpki refuses an authority's certificate as a server's. Both verifying modes used one verifier. tokio-postgres-rustls 0.13 parsed the wrong part of a certificate for its channel binding.

**Fix.** A certificate that is itself in `ca` needs only the right dates and name. With a `ca`, `verify-ca` leaves the name out. The library is now 0.14.

**Test.** `the_certificates_that_postgresqls_manual_makes_are_checked_as_psql_does` in `crates/cli/tests/cluster/passwords.rs`.

**Cost.** None.
