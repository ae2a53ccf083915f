# DS8. After `accept-loss`, a POST was sent twice, and `receive()` returned its response.

**How it showed.** The old copy had a call in hand for an agent at another place, and served on.

**Found by** an independent tester (a model).

**Cause.** `can_skip` listed the work in hand, and left out calls, launches that wait for a witness, and stored handovers.

**Fix.** It counts those. It, and six other functions that must consider the whole state, no longer compile if a field is not listed (`common/fields.rs`). A place that goes on puts its waiting requests in doubt. From format 14 it also skips the ids of the residents that it has forgotten, since an answer to one of those might wake the next resident with that id. That comes from reading the code: an attempt to reproduce it failed, so it has no test.

**Test.** The two tests `an_old_copy_…` in `crates/place/tests/transcripts/attempts.rs`.

**Cost.** None. An answer still names a resident and not one of its waits, so each wait must still be answered only once.
