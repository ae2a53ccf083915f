# CD1. A program's cancellation takes no way round a cut link.

**How it showed.** Six nodes were up, and only the link between n0 and n3 was cut. A launch's home was led by n0, and its child booked once a second at a place that n3 led.
`main` failed, or called `child.cancel()`. The child booked for all 30 s of the cut, and the launch did not end. `status` showed nothing. Release 0.4 stops the child after 2 bookings.
Each agent of a failed launch is promised its `Cancelled`, and other nodes are said to carry the traffic of a machine that has lost a link. A sleeping child keeps its launch alive for as long as the cut lasts.

**Found by** an independent tester (a model).

**Cause.** Since [decision 1020](../decisions/1020-cancellations-go-to-nodes.md), only hints carry such a cancellation. The overlay looks for a detour when an answer is late, and a hint has none (`Role::Answer` in `crates/node/src/net/overlay/mod.rs`).
So each repeat takes the same dead path. The letters that it replaced were sent again until they were accepted, which began a search. Other traffic between the two nodes hides the bug, since it opens a detour.

**Fix.** A repeated hint makes its node check the path to each other node (`Overlay::check_path`). That is an ordinary search, so the next repeat takes the detour. Checks of one node are at least 5 s apart, and so have no padding.

**Test.** `node/src/net/overlay/tests.rs`: `a_check_finds_a_detour_although_no_question_was_asked` and `checks_of_a_sound_path_are_few_and_small`. They do not cover the way from the leader to the overlay. From outside: `hinted_links:handle-cancel-beside-a-cut-link` and `hinted_links:main-fails-beside-a-cut-link` in `tests/cases/`, with the control `hinted_links:another-link-control`.

**Cost.** While any of its homes repeats a list, a node pings every other node every 5 s or so. That was not measured in a large cluster. Beside a cut link, the cancellation takes a few repeats: on an overloaded machine the child made 4 and 8 more bookings, where release 0.4 made 2.

**What is left.** A check does not notice a link that loses only large packets. And the other relay is preferred for only 5 s, so a list that is long enough to be repeated less often than that may miss it.
