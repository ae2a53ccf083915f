# 87. Five settings for operators

## The problem

All of a node's 40-odd settings were constants. An operator with a lossy network or a stalling disk could only rebuild the binary.

## The choices

**Five settings, not all of them.** Deriving a file format from `Settings` would have taken one line. But every name in it would become a promise, and most
are tuning that changes from release to release. We kept those that depend on something only the operator knows: how long the network and the disk may
stall, how long a machine may be away, and how much memory and how many cores the node may use.

**The ping interval stays fixed.** The obvious design derives it from the failure timeout, as a quarter of it. But the file reaches the nodes one at a time.
A node that had been given 10 s would ping every 2.5 s, and its neighbours, still at 600 ms, would take it for dead. With a fixed interval, each node's
timeout says only how patient that node is, and any mix of values works. The cost is that a long timeout saves no pings. The least allowed timeout is
a little over three intervals.

**A file on each machine, not a part of the cluster map.** The map would spread a change by itself. But two of the five settings differ between machines, and
editing the map needs a leader, which a cluster whose failure timeout is too short may not keep.

**A mistake stops the start.** A misspelt name that is ignored leaves the operator believing in a setting that is not there. The node checks the file before it
touches its data, and exits with the status that tells a supervisor not to retry.

These choices were argued, not measured. The file is parsed by `toml`, with `humantime` and `bytesize` for the units.
