# H7. Short strings kept the room of the long ones that they were cut from.

**How it showed.** 550,000 keys of 18 bytes, made by `replace`, took a node to 2.4 GB.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** A result kept the capacity of its buffer, while the budget counted only its length.

**Fix.** Every new string, `bytes` and `bytearray` passes through `Heap::allocate`, which copies one whose buffer is under half full.

**Test.** `a_short_text_does_not_keep_a_long_buffer`, in `crates/machine/src/heap/make.rs`.

**Cost.** One comparison for each new text, and a copy of the sparse ones.
