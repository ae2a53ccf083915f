# K8j. A gap in salvage, which is still open

We found them by reading `place/src/state/salvage.rs`, and then reproduced each in a transcript that is expected to fail. No fix has been tried.

| bug | how it shows | cause, by reading | test |
|---|---|---|---|
| K8j | After its stand-in is lost too, a `PlaceLost` report is replaced by a later ending on a replica that was cut off. | The second stand-in dates the report by its own judgement, so that ending seems to have come first. | `a_launch_that_was_reported_as_lost_stays_so_when_its_stand_in_is_lost_too` |
