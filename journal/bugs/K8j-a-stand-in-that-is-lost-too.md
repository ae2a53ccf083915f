# K8j. A `PlaceLost` report could change to a later ending once the stand-in was lost too

**How it showed.** In a transcript, a launch was reported as `PlaceLost`, and then ended on a replica of its home that was cut off. The stand-in was lost as well. Although a replica of it survived, the later ending replaced the report.
In another, the launch ran on and ended at the stand-in, and a cut-off replica's outcome replaced that one.

Who found it was not recorded.

**Cause.** The second stand-in dated the report by its own judgement, so the ending seemed to have come first. And it compared the terms of the home's log and of the first stand-in's, which have nothing to do with each other.

**Fix.** An outcome's `Evidence` now says both when the launch ended and when a stand-in first judged it, and is salvaged with it. One rule chooses between two outcomes, before and after the judgement, so it does not matter which replica comes first.
An outcome that came about at a stand-in is believed before any from the lost home.

**Tests.** `a_launch_that_was_reported_as_lost_stays_so_when_its_stand_in_is_lost_too`, which was expected to fail, and the two tests after it, in `transcripts/launches.rs`. Each tries six orders of the replicas and the judgement.

**Cost.** Two times for each provisional outcome. The formats of records, states and packets change. While every replica of the first stand-in is down, nothing shows that it made a report, so the later ending is given until one returns
(see [K8c](K8c-a-replica-that-returns-late.md)).
