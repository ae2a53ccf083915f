# C5 (L10). Small requests took gigabytes of a node's memory.

**How it showed.** A home that was listed 4,000 times, 60 MB of blank lines, answers that nobody read, and tiny programs with large top levels each
took a node past 2.5 GB.

Independent reviews of the commands and clients and of places reported this bug before the round of fixes.

**Cause.** Nothing counted answers or built programs, and each printed line became a `String`.

**Fix.** A read tells the place how large its reply may be. If it is larger, the place says so, and the node reserves the memory from the caller's
allowance before it asks again. The reservation lasts until the bytes are sent. Output stays one text, and large answers are encoded on another
thread. A home may have one cursor in a request. A built program has at most 30 MiB, and each caller's recent uploads are bounded.

**Test.** `answers_that_nobody_reads_are_dropped_when_their_memory_is_wanted` and `a_small_request_cannot_ask_for_much_memory` in
`crates/cli/tests/api/greedy.rs`.

**Cost.** A read of over 64 KiB asks the place twice, and a large scan up to five times. There is a new command and two new rejections.
