# A thousand nodes, and 160 cores

## The questions

1. Do 1,000 nodes hold 40,000 hops/s of the mix for ten minutes, through power cuts? [Twenty machines](330-replicas-follow-load.md) were bound by their links, each of which costs a core. So we take 64 of four cores.
2. What do 160 cores carry on the final code?
