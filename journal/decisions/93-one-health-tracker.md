# 93. One health tracker

**The problem.** Five estimators judged whether something was slow, in four files, with three kinds of average and two rules for an outlier.

| estimator | measured | now |
|---|---|---|
| `Lags` | each follower's time to acknowledge | the same average as commits use |
| `Promptness` | the time that commits wait for partners, averaged over 256 | deleted: the partner's timeout comes from the median of the followers' times |
| `SlowScore` | the node's commit time, and a factor for its load | part of the tracker's assessment |
| the balancer's impairment | whether commits are slow under a light load, held for 12 rounds | the status `Slow` |
| the balancer's test for a queue | whether agents are queueing | the status `Overloaded` |

`node/src/health/` now has one average, one median and one rule: a time is slow if it is over twice the median, and over 20 ms. Once in each balancing round it says whether the node is healthy, slow or
overloaded, and publishes the followers' times, which replicas share without copying. The watches for a hung disk and for a lack of CPU live beside it, since they need no comparison.

## Choices

- **The average counts rounds when samples are many, and samples when they are few.** An average of the last 32 samples would cover a few milliseconds on a busy node, and the slow score grows 25 times as fast as it fades, so
  noise would inflate it. An average of rounds would give one commit on a quiet node half of the weight. We turned both down on these arguments, without building them.
- **The partner's timeout uses the lower median.** `Promptness` existed so that a partner that slowed down could not raise its own timeout. The median has that property too, since of two followers it takes the quicker. And it follows a cluster that slows down as a whole, which
  `Promptness` did only over hundreds of commits, since its samples were capped by the timeout itself. Among 300 starved nodes, empty appends from swaps of roles fell from about 1,200 a second to between 200 and 400.

## Figures

These compare the code before [journal 92](92-slowing-down.md) with the code after this entry, so they do not tell the two changes apart. Each is a night of 4 KiB on 16 nodes and 600 places, flat out for 6 s. The runs alternated,
on a machine that other work kept overloaded.

| | before | after |
|---|--:|--:|
| CPU a hop, µs | 199, 175, 194 | 171, 167, 169 |
| KiB to disk a hop | 14.9, 13.7, 14.8 | 12.8, 12.9, 12.8 |
| hops a second | 23,000, 31,000, 28,000 | 39,000, 42,000, 46,000 |

We take the fewer bytes to come from fewer swaps, each of which sends images to the lazy follower, and from its longer tick on a node that is short of CPU. A quiet machine may show no difference.
The simulator's trials with a slow disk or link pass as before. We did not repeat the runs of [journal 50](50-separate-machines.md) on unequal machines, for which the slow score was tuned.
