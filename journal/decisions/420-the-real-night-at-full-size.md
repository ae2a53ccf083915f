# The real night at full size

## The question

Does the real night end at its full size, with no violation and no operator, and how long does it take? It needs 32 idle cores and about 60 GB of disk for over an hour.
Our own machine is busy with builds, and one borrowed machine has 24 GB. So it takes four of eight cores.

Their disks were then over half full, so the stores were rewriting themselves, and the night would have taken two hours. Whether it ends right is the more important half of the question, so we also ran it on seven.

Does a night of 2,000,000 agents keep its rate to the end, on one machine of 32 cores, with as much of the data as its disk holds?
