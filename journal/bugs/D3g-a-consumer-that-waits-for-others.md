# D3g. A consumer whose messages have filled its home still waits for ever if it needs a child, a server or a hop.

**How it showed.** In the case of [D3f](D3f-a-consumer-could-not-receive.md), the consumer received one of 8,000 messages and then made no progress, if after each it spawned and joined a child,
called a `ref` whose method prints, or travelled to its home and back. The disks were a third full. A consumer that forwarded its messages to a child that prints received them all.

A review of the fix of D3f found it.

**Cause.** That fix keeps room only for the steps and letters of the agent that has the mailbox, and only while it makes no children (`Author` in `place/src/leader/room.rs`).
A birth, a server's letter and an arrival have the producer's limit, which has been reached. A lack of disk stops no launch, so nothing changes.

**What was tried.** Nothing beyond D3f's fix was built. To give the same room to the whole launch would give it to the producer too. The reverse rule may work: only a send to a mailbox that is already large
would have the lower limit. That changes what every launch may take of a disk, and we had no time to test it.

**Test.** `a_consumer_that_makes_children_can_empty_the_mailbox_that_has_filled_its_home`, in `crates/place/tests/transcripts/room.rs`, is expected to fail. It shows the case with children.

**Since then.** Closed by credits: see [145](../decisions/145-senders-wait.md).
