# KN2. An image of a grown cluster's first machine confirms an old client's writes

**How it showed.** The first machine was put back to an image from when it was the only node. While the others were down, a client with the old directory loaded a row, which was later set aside.

**Found by** a review (by a model).

**Cause.** The node and the client both have only what they had before the growth.

**Fix.** None is possible as long as a cluster of one restarts with no operator, which is our choice. Shut down a cluster of one, and make an image. In one future it is started again, and must serve with no operator. In the other it grows, and the image is later started where no peer reaches it. The disk, the clock and every request are the same in both, so the node does the same in both. A mark on the machine is part of the image, and a mark at a client is already used: a newer directory or token is refused. Only a node that waited for the operator after every reboot would be safe.

**Test.** `old_disks:image-and-an-old-client` is expected to fail.

**Cost.** None.
