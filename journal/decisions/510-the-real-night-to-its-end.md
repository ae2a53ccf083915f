# The real night to its end

## The questions

1. Does the real night reach its 2,000,000th agent with no violation, and where does its time go as it ages? [None has yet](420-the-real-night-at-full-size.md).
   It needs 32 idle cores and 60 GB of disk for up to two hours. Our own machine is busy with builds, and one borrowed machine has 24 GB, so it takes four of eight cores.
2. What do the changes of journals 430 to 499 gain at that size?
3. What do 160 cores carry, now that the busiest depot's link has a third of the bytes? That takes twenty machines for a few minutes.
