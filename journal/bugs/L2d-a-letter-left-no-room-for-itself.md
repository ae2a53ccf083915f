# L2d. A large message or result could never be delivered, because its own copies were charged against its destination.

**How it showed.** On hosts of 1,000 MB, a launch that returned 60 MB from another place than its home never ended. After a `cancel`, the owner's other large messages still waited. It had finished in 3 s before [L2c](L2c-large-rows-between-places.md) was fixed.

Who found it was not recorded.

**Cause.** That fix took the copies of letters out of a node's free memory. A home on the same nodes then had no room for the letter, and the letter kept its copies until it was read.

**Fix.** The account has a second figure, `memory_beside_mail`, which holds back only large steps and large answers. Letters, arrivals, launches and clients' writes are admitted as they were before, and no launch is stopped because of copies.
Letters may themselves be waiting for a step, so at each place one step goes ahead of them every 2 s (`place/src/leader/room.rs`).
The launch then finished in 3 s. With L2c's writers the largest node held 1,700 MB, and with its readers 1,250 MB.

**Tests.** `letters_leave_less_room_than_rows_of_the_same_size`, in `crates/node/src/account.rs`, and `large_steps_take_turns_while_the_copies_of_letters_leave_no_room`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** Each packet has a few more bytes, under protocol 9.
