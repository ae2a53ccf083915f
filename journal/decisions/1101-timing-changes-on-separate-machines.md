# 1101. Timing changes on separate machines

## The question

[The full night](1100-the-full-night-of-release-0-4.md) takes 58 minutes on four machines of 8 cores. One machine of 32 cores hides the network's costs, the idle cores and the tight disks, so it cannot say
where that layout's time goes today, which changes to rounds, threads and the store pay there, or how long the full night then takes. The smallest cluster that can is that layout itself: four machines of 8 cores, and one of 4 for the checker.

## The method

Loading the rows and the sleepers takes over three minutes, so a night for each run would have allowed about seven runs an hour. Instead one long night ran, and every 70 to 78 s all four nodes were killed, and started again on the same data with another binary.
The first 22 s of each window were left out. The binaries had the profile `quick` and frame pointers, and each window ended with 5 s of `perf`. These nights were ended without their final check, so they show no answer to be right.

## What we learnt about the method

- **Windows are too noisy for gains of under 10%.** Five windows of one binary made 20,802, 20,812, 19,312, 16,425 and 19,251 hops/s, while the hosts withheld 1.1 to 4.6 cores. The cores' own speed drifted too: the night's fixed loop took 40 µs a hop in the first hour, and 55 later.
- **Switching inside a binary is sharper.** Experimental builds changed their settings every 1.5 to 6 s by the wall clock, on all nodes together, and counted hops for each setting. The entries from 1120 on use that.
- **The layout is within about 1 GB of refusing launches.** With 1.2 GB of our binaries on the disks, one node had 14.5 GB of store and 8.7 GB free, and its account refused launches. Near that point, trimming took 107 to 130 µs a hop, against 1 or 2 with 10 GB free.
  That spoiled one series, and slowed the next.
- **Builds of an unreleased format cannot take turns.** Format 16 grew meanwhile, and older builds rightly refused the log that a newer one had written.

The cluster was held for 97 minutes, which is 58 core-hours.
