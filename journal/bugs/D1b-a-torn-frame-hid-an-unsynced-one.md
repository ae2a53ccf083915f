# D1b. A torn frame hid an unsynced one

**What happened.** A start synced only the last segment that begins with a frame's header, and those after it. That header could belong to a torn frame:

1. A power cut tears a large frame at the start of a new segment.
2. The next process puts a small frame in the segment before, where it fits, and is killed before its sync.
3. The third syncs only the later segment, reads the small frame from the page cache, and acts on it.
4. Another power cut loses that frame. The log goes back by a frame, or is found damaged.

**How it was found.** Seeds 2857 and 7232 of the log's `many_more_seeds` failed, once [440](../decisions/440-direct-writes-from-a-ring.md) had changed what each seed does.

**The fix.** A start syncs every segment, and drops it from the page cache, before it reads it. The 10,000 seeds pass, and
`a_torn_frame_in_a_later_segment_does_not_keep_a_start_from_syncing_the_last_whole_one` has the steps above.
