# 1101. Timing changes on separate machines

## The question

[The full night](1100-the-full-night-of-release-0-4.md) takes 58 minutes on four machines of 8 cores. One machine of 32 cores hides the network's costs, the idle cores and the tight disks, so it cannot say
where that layout's time goes today, which changes to rounds, threads and the store pay there, or how long the full night then takes. The smallest cluster that can is that layout itself: four machines of 8 cores, and one of 4 for the checker.
