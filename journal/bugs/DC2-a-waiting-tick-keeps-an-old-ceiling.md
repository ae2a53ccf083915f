# DC2. A waiting tick keeps an older token's lower ceiling

**How it showed.** A tick waited for its place, and its owner got a token with more fuel meanwhile. The tick then failed with `BudgetExceeded`, in two runs of two, and in release 0.4 too.

**Found by** an independent tester (a model).

**Cause.** `Grant::apply_to` cut the order's limits in place, so what the schedule had asked for was gone.

**Fix.** A run that waits keeps those limits in `wanted`, and each review cuts them afresh. That is in format 16. In format 15 no run waits.

**Test.** `a_tick_that_waits_for_its_place_goes_by_the_token_of_the_moment_until_it_has_begun`, in `crates/schedule/src/tests.rs`, now widens the token too.
