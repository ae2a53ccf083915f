# H1e. Launches whose agents kept spawning, and held next to nothing, still killed their nodes.

**How it showed.** Sixty launches each began a tree of agents that spawned two more and slept. Nodes of 3,000 MB reached 2,650 MB, and in one run they were killed ten times while the batch was cancelled.

Who found it was not recorded.

**Cause.** The account had 730 bytes for each such agent. It took 1.6 KB at a follower and 2.6 KB at a leader, and more once it was cancelled and had a report. A third of that was the root of a tree that had been emptied.
And a home read the news of births however little room it had.

**Fix.** That tree is freed. A home counts a kibibyte more for each living child, and a letter with a birth in it needs room, like a message (`CHILD_BYTES`, in `place/src/home/launch.rs`).

**Test.** `a_launch_whose_tiny_agents_keep_spawning_is_stopped_with_room_left_for_their_reports`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** One place holds about 65,000 tiny children for each gigabyte of its hosts' memory, where it held 160,000. So on a host of 1 GB, a launch with 99,000 children at once, which used to finish, now fails with `BudgetExceeded`. It finishes on 2 GB.

We measured whether that is too much. With 99,000 children a node's peak was 580 MB, and the account charges it about 780 MB, with the room for a snapshot. With 384 bytes more for each child instead of a kibibyte,
sixty trees took a node of 3,000 MB to 1,930 MB instead of 1,420, and paused another owner for longer. So we kept the charge.

**Still open.** That launch should finish. `tiny_children_that_their_nodes_could_hold_are_not_stopped`, in the same file, shows it at a ninth of the size, and is expected to fail.

**Since then.** Births now stop at half of a place, so a child is charged 384 bytes: see [145](../decisions/145-senders-wait.md).
