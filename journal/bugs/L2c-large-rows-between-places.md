# L2c. Agents that read or wrote large rows from other places killed their nodes.

**How it showed.** Six launches each had 300 agents at five places that kept reading a row of 30 MB. Nodes of 3,000 MB were killed four times, and a minute after `cancel` the batch still could not be forgotten.
With 100 agents each that wrote such a row, one node was killed.

Who found it was not recorded.

**Cause.** Answers were limited for each pair of places, but their sum was not. The account counted a letter like a row, although it is copied into a packet, a queue and a record on its way.
The allocator kept those copies for 10 s after they were freed. And a cancelled launch was still sent every answer.

**Fix.** While memory is in demand, an owner's answers from one place to all others share one limit (`Draft::can_answer`). The account counts four more copies of the first 64 MiB in each outbox (`node/src/account.rs`), which [hold back only large steps and answers](L2d-a-letter-left-no-room-for-itself.md).
Free pages are returned after 2 s. A cancelled launch's large reads are not made. The largest node then held 1,100 MB with the readers, and 1,500 MB with the writers.

**Tests.** `a_large_row_goes_to_one_place_at_a_time_while_memory_is_in_demand` and `a_cancelled_launch_is_sent_no_more_copies_of_a_large_row`, in `crates/place/tests/transcripts/room.rs`,
and `letters_leave_less_room_than_rows_of_the_same_size`, in `crates/node/src/account.rs`.

**Cost.** Nodes of 3,000 MB hold about 330 MB of letters at once, if those are spread over many places, where they held 800 MB. Further steps wait, so a launch whose owner has 4 MiB of letters on their way
is stopped only after 30 s without room, and not 5 (`a_launch_waits_for_the_room_that_its_letters_will_free`). While nodes are half full, answers that wait for a place that is down
hold back that owner's other large answers from the same place.
