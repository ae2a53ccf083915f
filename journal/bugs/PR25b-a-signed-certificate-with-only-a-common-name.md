# PR25b. A signed certificate with no `subjectAltName` is refused

**How it showed.** curl and psql accept what `openssl x509 -req` makes, and `resource bind` did not. It was what [decision 841](../decisions/841-bodies-charsets-and-certificates.md) had left.

**Found by** an independent tester (a model).

**Cause.** webpki reads no common name, and no certificate of version 1.

**Fix.** The common name counts if there is no other. An issuer's constraints on names do not cover it, so such a chain must have no issuer with constraints. A certificate with no extensions is checked directly against the trusted ones.

**Test.** `a_common_name_counts_if_there_is_no_other_and_no_issuer_has_constraints`, in `crates/cli/tests/cluster/passwords.rs`, has three that pass and seven that must not. HTTPS has the same verifier.

**Cost, and what is left.** None in speed. For a certificate of version 1 below an intermediate authority, `ca` must have that authority's certificate too.
