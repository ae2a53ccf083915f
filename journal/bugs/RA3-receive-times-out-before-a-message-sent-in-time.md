# RA3. `receive` times out before a message that was sent at the home in time.

A bidder printed a long report elsewhere, travelled to the home, and sent `now()`. `main` timed out at deadlines after that time, and then got the bid.

**Found by** an independent tester (a model).

**Cause.** The home reads each machine's letters in order. The agent had overtaken its own letter, so the bid lay unread although its step was recorded.

**Fix.** A step that has read the time and sends, at its home, is `Blocked::Letters` until the home has its birth and its earlier letters. It then runs again, with a new time. `stuck` shows it as a wait for the home.

**Test.** `transcripts/timed_readers.rs`: `a_bid_at_the_home_waits_for_its_senders_earlier_letters_and_is_not_late`.

**Cost.** If the place that holds the earlier letter is offline, the step's writes now wait with its message. A sender that does not read `now()` in the sending step can still be overtaken, but its step then has no time to contradict.
