# P1m. Letters that had waited for the same letter were read agent by agent

**How it showed.** A review of [P1k's fix](P1k-siblings-sorted-again.md) found it, as one form of [P1l](P1l-lines-of-several-agents-after-an-outage.md). `main` spawned two children in one step,
and they printed 0 to 5 in turn while their home was down. After the outage, `output` was `1 3 5 0 2 4`.

**The cause.** The children's letters had arrived before the one that announced them. The home then read all the letters of one machine before any of the next.

**The fix.** `Launch::read` merges them, as is done after a gap. The next letter is always the earliest to arrive among those that may be read. No letter waits longer than it did,
and the home reads them in an order in which they could have arrived anyway.

**The test** is `letters_that_have_waited_for_the_same_one_are_read_in_the_order_of_their_arrival`, in `crates/place/tests/transcripts/launches.rs`.

**What it cost.** A parent's waiting letters no longer come before its child's as a rule. That rule was right by chance if the parent had printed first and its letter had arrived last, and was wrong in the opposite case.
