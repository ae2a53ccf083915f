# Rolling upgrades, and a version that is only for tests

## The problem

The map named a version, and each place followed it, but nothing raised it. Every record and packet also began with the binary's newest version, so a second version could not have shared a cluster with the first.

| question | chosen | the other way |
|---|---|---|
| What do records and packets begin with? | The base version, for good. Later versions only add variants and options. | The version in use, which every encoder would have to be told. |
| How does `finalize` know that all nodes are ready? | It asks each, and refuses if one is down. | Remembering each node's last greeting would finalize past a node that has since gone back. |
| What if a node goes back between that check and the commit? | It exits 2 once it gets the map. It stores no record that it cannot read. | A lease on its binary, which a clock would have to bound. |
| How is it tested? | The feature `trial-version` builds a real binary of version 14, whose leaders add an unreadable change to every record once it is finalized. | A variable in the shipped binary needs no second build. But that binary could read both formats, so the test would prove little. |

In the test's first run, three nodes went forward, back, forward again, were finalized, and restarted once more, during a night of 500 hops/s. Every answer was right, and the longest hop took 236 ms, with debug builds on a busy machine.
