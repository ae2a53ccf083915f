# Y19c. `strftime("%s")` and `time.mktime` were an hour out for a time that is marked as summer time.

**How it showed.** For noon in Berlin in July, both gave 3,600 more than CPython with glibc 2.36 in UTC.

Who found it was not recorded.

**The cause.** `mktime` ignored `tm_isdst`. That C library takes summer time to be an hour ahead even in a zone that has none.

**The fix.** So does ours. Neither answer is the moment's `timestamp()`, since both functions ignore its zone.

**The test.** `a_time_that_claims_to_be_summer_time_is_an_hour_earlier`.

**What it cost.** Nothing.
