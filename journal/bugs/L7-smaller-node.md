# L7. A failover to a node with less memory threw a sleeping agent's state away.

**How it showed.** The agent failed with a false message, and its report had only the launch's arguments.

An independent review of places reported this bug before the round of fixes.

**Cause.** The report was made by restoring the image, under the same limit that had just refused it.

**Fix.** A new leader leaves such an agent waiting for 30 s, in which the larger node usually leads again.
After that the agent fails. If there is no machine to ask, the report keeps the stored image itself, and its message names the node's limit. The same holds for
an image whose decoding the backstop has blamed.

**Test.** In `crates/place/tests/transcripts/`: `an_image_that_this_host_cannot_restore_is_kept` and
`an_agent_that_is_too_large_for_a_new_leader_waits_for_a_larger_one`.

**Cost.** A saved state has two more encodings, with that of L8.
