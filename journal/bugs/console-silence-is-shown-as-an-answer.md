# The console showed silence and absence as answers.

**How it showed.** A tick whose plan ran or had failed was an empty batch. A launch at a place that was down was Live, with no hops and no state. The page of schedules blamed its own node, and dead nodes were offered. Find hid failed children, a dead node and an ended session. Signing out left the search text and the title.

**Found by** an independent tester (a model).

**Cause.** `batches` lacked the tick (ZN8). `inspect` took its home's word for an agent at a silent place. The page gave up before the node did. Find made its request outside the frame that deals with errors.

**Fix.** The failures show a plan's error, and a batch that is being launched can be cancelled. `inspect` names the silent place and exits 1. Every request gives the node less time than the page waits. An onward pass says whether its node seems to be down, and such a node is not offered. Find is a feed like any other, and asks its batches for their failed children. Visits follow the agent that is shown.

**Test.** `tests/console/test_silence.py`, over HTTP and HTTPS.

**Cost.** Onward passes are renewed every 5 s, and Find makes up to 20 more requests. A dead node that is no neighbour, or died in the last seconds, may still be offered.
