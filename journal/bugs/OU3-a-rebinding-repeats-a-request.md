# OU3. A request was sent again if its service had been rebound as idempotent meanwhile.

**How it showed.** One call made a payment at each of two versions of a service, and its agent saw a plain 201.

**Found by** an independent tester (a model).

**Cause.** The leader asked whether the present binding was idempotent, and not the one under which the request had left.

**Fix.** The mark records that, in the highest bit of the attempt's number, which format 13 already stores. A call is repeated only if both bindings are idempotent.

**Test.** `a_request_that_left_under_a_plain_binding_is_not_repeated_under_an_idempotent_one` in `crates/place/tests/transcripts/attempts.rs`.

**Cost.** None.
