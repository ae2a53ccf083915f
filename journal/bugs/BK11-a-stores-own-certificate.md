# BK11. A store's self-signed certificate is refused

**How it showed.** With a certificate from `openssl req -x509` in `SSL_CERT_FILE`, `backup` failed with `CaUsedAsEndEntity`.

**Found by** an independent tester (a model).

**Cause.** The store's connections had a verifier of their own.

**Fix.** They use the one that services have.

**Test.** `buckets::a_store_may_show_a_self_signed_certificate_that_is_trusted`.

**Cost.** The crate `config` depends on `outside`.
