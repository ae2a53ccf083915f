# Where the real night's time goes

## The question

At its full size, how long does the real night take with tickets, and what do the machines do meanwhile?
It needs 32 idle cores and 60 GB of disk for about an hour. Our own machine is busy with builds, and one borrowed machine has 24 GB, so it takes four of eight cores, and a fifth for the checker.
