# D3h. A consumer whose messages have filled its home's disk waits for ever if it is at the same place as its producer.

**How it showed.** `main` sent 80 MB of messages to a child that slept, at the same place. Their home was another place, with a disk of 64 MiB. The launch never ended.

We found it while testing a fix of [L2i](L2i-answers-behind-a-dead-home.md), which was later undone.

**Cause.** By the code, the producer's letters that the home has no room for fill the backlog of that place. Every step there that posts to the home is then held (`place/src/leader/schedule.rs`), and `receive` is a post.
So the consumer never reaches the room that [D3f's fix](D3f-a-consumer-could-not-receive.md) keeps for it. A lack of disk stops no launch.

**What was tried.** No fix was built. A step that only asks for a message could go ahead, but a consumer that prints or replies would still be held, and this place cannot see whose mailbox is full.

**Test.** `a_consumer_beside_its_producer_can_empty_the_mailbox_that_has_filled_its_home`, in `crates/place/tests/transcripts/flow.rs`, is expected to fail.

**Since then.** Closed by credits: see [145](../decisions/145-senders-wait.md).
