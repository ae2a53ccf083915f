# KB28. A service that is slow to notice requests counts more than its `rate`

**How it shows.** A service stalls for some seconds, while its machine goes on acknowledging requests. It then reads them all at once. It is what [DN3](DN3-the-rate-after-an-outage.md) has left.

**Found by** a reviewer (a model), from the code.

**Why it stays open.** Take a service that reads each request at once and answers after 5 s, and one that reads nothing for 5 s and then answers all. Until the answers come, a client gets the same packets from both.
To be safe with the second, it must keep each turn until a second after the answer. The first then gets a sixth of its rate, and a service that takes 1 s gets half, where the manual promises about 85%.
So no rule keeps both promises. We keep the one that a limit at a gateway, which counts arrivals, needs. A `connections` no higher than `rate` bounds the burst.

**Test.** `a_service_that_is_slow_to_notice_requests_counts_no_more_than_its_rate`, in `crates/place/tests/transcripts/rates.rs`, is expected to fail.
