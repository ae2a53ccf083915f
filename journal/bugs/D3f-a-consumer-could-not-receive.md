# D3f. Once its messages had filled its home, a consumer that printed could never receive again.

**How it showed.** On disks of 250 MB, a producer sent 8,000 messages of 10 kB to a consumer that printed a line after each. The consumer received one, and then both waited for ever.
Without the `print`, all were received.

A review of the core found it.

**Cause.** A letter that prints or sends counts as growth, even if it also asks for the messages that take the room. The producer's letters had the same limit, and had reached it.
A lack of disk stops no launch, so nothing changed. The same held for a line that was printed in an earlier step, and for the steps of a consumer that is at its home.

**Fix.** A *consumer* is an agent that has messages in its mailbox, makes no children in that step, and sends only to mailboxes that hold less than its own. Its steps at its home, and its letters, may use half of the room
that its owner must otherwise leave, as a favoured launch's may (`place/src/leader/room.rs`). A producer cannot take that room, even if replies wait for it, and the agent with the largest mailbox can go on.
We did not admit such letters without a limit, because an agent that kept a message in its mailbox could then fill a disk.

**Tests.** `a_consumer_can_empty_the_mailbox_that_has_filled_its_home`, in `crates/place/tests/transcripts/room.rs`. `an_agent_that_has_messages_to_receive_cannot_fill_a_disk` checks the bound.

**Cost.** An owner whose agents have messages may take twelve thirteenths of a place's room, instead of six sevenths. A consumer that adds more than it frees still waits in the end. So does one that needs a child, a server or a hop, which is [D3g](D3g-a-consumer-that-waits-for-others.md).
