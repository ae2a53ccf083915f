# K8f. A late replica's image could replace a newer state

**How it showed.** In transcripts, after the fix for [K8c](K8c-a-replica-that-returns-late.md). An agent left its home, and returned 17 while the home was down, so its `PlaceLost` report held 17. A replica of the
home came back with an old image of the agent, which replaced the 17. Of two replicas with different images of one agent, the one that was behind could win, during loss recovery too.

Who found it was not recorded.

**Cause.** An image was compared only with the hops in the report. A report of a returned value has no hops, and they do not change when the report gets an image. Images with equal hops had no order at all.

**Fix.** A returned value is never replaced. A replica sends its place's steady clock with its images, and a home ignores an image that is older, by hops and then by that clock, than one that it has been sent
(`Home::newest_images`).

**Tests.** `a_late_image_does_not_replace_what_its_agent_returned` and the test after it, in `transcripts/launches.rs`.

**Cost.** A home keeps about 100 bytes for each salvaged agent until the batch is forgotten. The formats of records, states and packets change.
