# D3q. The offers of outcomes that did not fit filled the stand-in's disks

**How it showed.** After a loss, a stand-in with small disks had room for only some of the outcomes. Its free space then fell by 120 KB a second, with no client active. After three minutes no place on those disks served.

A review of [D3m's fix](D3m-a-successor-without-room.md) found it. That fix caused it, although before it the disks filled at once.

**Cause.** Each replica offers such outcomes again every 10 s, and the reply that put them off waited for a record, as most replies do.

**Fix.** That reply is sent at once. It promises nothing, so it needs no commit.

**Test.** `offers_of_outcomes_that_do_not_fit_take_no_room_themselves`, in `crates/place/tests/transcripts/small_successors.rs`.

**Cost.** None.
