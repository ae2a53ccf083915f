# 1200. Six hundred nodes

## The question

**Do 600 nodes, one for each depot, hold 40,000 hops/s of the mix for ten minutes, through power cuts, the loss of a zone and a batch whose launches all fail, with no operator and no node killed for memory?**

The brief has up to 1,000 small machines. This release has run on no more than 64 nodes, and zones, registries and hints of cancellations are all newer than [the last run of that size](421-scale.md).
One machine cannot answer: 600 nodes of 1 GiB do not fit in it, they would share one disk and 32 cores, and it cannot lose power in part.
So we borrow 60 machines of four cores in three zones, and one for the clients. The first six nodes have a machine each, the others are eleven to a machine, and each node is limited to 1 GiB.
